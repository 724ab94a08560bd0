rangefs_add_library(test_support rangefs_net absl::strings)
target_include_directories(rangefs_test_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(rangefs_test_support
                           PRIVATE RANGEFS_BINARY_DIRECTORY="${PROJECT_BINARY_DIR}")

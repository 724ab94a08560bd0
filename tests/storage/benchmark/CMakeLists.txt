add_executable(storage_benchmark storage_benchmark.cpp)
target_include_directories(storage_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(storage_benchmark PRIVATE rangefs_storage absl::random_random)
# The server's allocator.
if(NOT RANGEFS_SANITIZERS)
  find_package(mimalloc REQUIRED)
  target_link_libraries(storage_benchmark PRIVATE mimalloc)
endif()

if(NOT EXISTS ${PROJECT_SOURCE_DIR}/src/client/CMakeLists.txt)
  return()
endif()
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX /main\\.cpp$)
add_library(rangefs_load STATIC ${sources})
target_link_libraries(rangefs_load PUBLIC rangefs_client rangefs_history rangefs_net rangefs_wire
                                          absl::strings PRIVATE rangefs_admin rangefs_storage)
# Vectorizes the verification of each record.
set_source_files_properties(record.cpp PROPERTIES COMPILE_OPTIONS "-O3;-funroll-loops")

add_executable(rangefs-load main.cpp)
target_link_libraries(rangefs-load PRIVATE rangefs_load)

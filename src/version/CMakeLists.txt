# A library of its own, so that a new commit relinks only the programs that report it.
set(source ${CMAKE_CURRENT_BINARY_DIR}/version.cpp)
set(write_version ${CMAKE_COMMAND} -Dsource_directory=${PROJECT_SOURCE_DIR} -Doutput_file=${source}
    -Dversion=${PROJECT_VERSION} -P ${PROJECT_SOURCE_DIR}/cmake/WriteVersion.cmake)
# Also while configuring, so that the file exists for tools that do not build.
execute_process(COMMAND ${write_version} COMMAND_ERROR_IS_FATAL ANY)
add_custom_target(rangefs_write_version ${write_version} BYPRODUCTS ${source})
add_library(rangefs_version STATIC ${source})
target_include_directories(rangefs_version PUBLIC ${PROJECT_SOURCE_DIR}/src)
add_dependencies(rangefs_version rangefs_write_version)

cmake_minimum_required(VERSION 3.25)
project(rangefs VERSION 0.5.0 LANGUAGES C CXX)

option(RANGEFS_BUILD_PROGRAMS "Build the server and the tools, not only the client library"
       ${PROJECT_IS_TOP_LEVEL})
option(RANGEFS_BUILD_TESTS "Build the tests, which need the programs" ${RANGEFS_BUILD_PROGRAMS})
set(RANGEFS_SANITIZERS "" CACHE STRING "Value of -fsanitize, for example address,undefined")

include(cmake/Targets.cmake)

if(NOT RANGEFS_BUILD_PROGRAMS)
  foreach(component base wire locks net client c_api)
    add_subdirectory(src/${component})
  endforeach()
  return()
endif()

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt
     packaging/CMakeLists.txt)
if(RANGEFS_BUILD_TESTS)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  file(GLOB test_lists CONFIGURE_DEPENDS tests/*/CMakeLists.txt)
endif()
foreach(list_file IN LISTS component_lists test_lists)
  cmake_path(GET list_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()

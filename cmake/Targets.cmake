# Compiler settings, common dependencies and the functions that declare targets.

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-omit-frame-pointer
                    -fno-semantic-interposition)
add_link_options(LINKER:--as-needed)
set(RANGEFS_TEST_TIMEOUT 600)
if(RANGEFS_SANITIZERS)
  # A simulation takes seven times as long with ThreadSanitizer.
  set(RANGEFS_TEST_TIMEOUT 1500)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG")
  add_compile_options(-fsanitize=${RANGEFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${RANGEFS_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)

# rangefs_add_library(NAME [DEPENDENCY...]): static library rangefs_NAME from the *.cpp files of
# the current directory.
function(rangefs_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(rangefs_${name} STATIC ${sources})
  target_include_directories(rangefs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src
                                                    ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(rangefs_${name} PUBLIC ${ARGN})
endfunction()

# The prefix of each test's command. A directory of tests that need a real disk appends --disk.
set(RANGEFS_ISOLATE ${PROJECT_SOURCE_DIR}/tests/isolate)

# rangefs_add_test(NAME [DEPENDENCY...]): GoogleTest program NAME_test from the *.cpp files of the
# current directory. Its tests have the CTest label NAME.
function(rangefs_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  set_property(TARGET ${name}_test PROPERTY CROSSCOMPILING_EMULATOR ${RANGEFS_ISOLATE})
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${name} TIMEOUT ${RANGEFS_TEST_TIMEOUT})
endfunction()

# Builds against an installed rangefs: cmake -S examples -B DIRECTORY && cmake --build DIRECTORY
cmake_minimum_required(VERSION 3.25)
project(rangefs_examples LANGUAGES C CXX)

if(NOT TARGET rangefs::rangefs)
  find_package(rangefs 0.2 REQUIRED)
endif()

add_executable(ledger_c ledger.c)
target_link_libraries(ledger_c PRIVATE rangefs::rangefs)

add_executable(ledger_cpp ledger.cpp)
target_compile_features(ledger_cpp PRIVATE cxx_std_20)
target_link_libraries(ledger_cpp PRIVATE rangefs::rangefs)

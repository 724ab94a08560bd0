rangefs_add_test(state rangefs_state rangefs_memory_disk)

find_package(benchmark REQUIRED)
add_executable(core_benchmark benchmark/core_benchmark.cpp)
target_include_directories(core_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(core_benchmark PRIVATE rangefs_state rangefs_memory_disk benchmark::benchmark_main)

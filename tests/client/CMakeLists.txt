rangefs_add_test(client rangefs_client rangefs_test_support)
add_dependencies(client_test rangefs)

find_package(benchmark REQUIRED)
add_executable(client_benchmark benchmark/client_benchmark.cpp)
target_link_libraries(client_benchmark PRIVATE rangefs_client rangefs_test_support
                                               benchmark::benchmark)
add_dependencies(client_benchmark rangefs)

add_executable(lock_holder holder/lock_holder.cpp)
target_link_libraries(lock_holder PRIVATE rangefs_client)
add_dependencies(client_test lock_holder)

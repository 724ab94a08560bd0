# The agent also runs in a guest that has no shared libraries, so it is static and unsanitized.
add_executable(system_call_agent agent/system_call_agent.cpp)
set_target_properties(system_call_agent PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra"
                                                   LINK_OPTIONS -static)
target_include_directories(system_call_agent PRIVATE ${PROJECT_SOURCE_DIR}/tests)

add_subdirectory(support)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
rangefs_add_test(mount rangefs_mount_test_support PkgConfig::systemd rangefs_mount rangefs_state_model)

find_package(benchmark REQUIRED)
add_executable(file_system_benchmark benchmark/file_system_benchmark.cpp)
target_link_libraries(file_system_benchmark PRIVATE rangefs_base benchmark::benchmark)
target_include_directories(file_system_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/src)

add_executable(delay_proxy benchmark/delay_proxy.cpp)
target_link_libraries(delay_proxy PRIVATE rangefs_net)
target_include_directories(delay_proxy PRIVATE ${PROJECT_SOURCE_DIR}/src)

pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
add_executable(null_file_system benchmark/null_file_system.cpp)
target_link_libraries(null_file_system PRIVATE PkgConfig::fuse3)
target_compile_definitions(null_file_system PRIVATE FUSE_USE_VERSION=312)

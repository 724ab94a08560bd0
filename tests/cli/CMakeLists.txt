find_package(tomlplusplus REQUIRED)
rangefs_add_test(cli rangefs_access rangefs_cluster rangefs_client rangefs_mount rangefs_replication_membership rangefs_server rangefs_state rangefs_test_support tomlplusplus::tomlplusplus)
target_sources(cli_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/host_witness_file.cpp
                                ${PROJECT_SOURCE_DIR}/src/cli/serve_config.cpp)
add_dependencies(cli_test rangefs)

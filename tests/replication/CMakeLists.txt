rangefs_add_test(replication PkgConfig::HTTPLIB rangefs_client rangefs_cli_group rangefs_cluster rangefs_mount_test_support)
target_sources(replication_test PRIVATE ../kernel/guest.cpp)
target_compile_definitions(
  replication_test PRIVATE RANGEFS_EXAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging/examples")

pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
rangefs_add_test(replication PkgConfig::HTTPLIB rangefs_client rangefs_replication_driver rangefs_mount_test_support)
target_sources(replication_test PRIVATE ../kernel/guest.cpp)
target_compile_definitions(
  replication_test PRIVATE RANGEFS_EXAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging/examples")

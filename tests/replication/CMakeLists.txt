rangefs_add_test(replication rangefs_client rangefs_replication rangefs_test_support)
target_compile_definitions(
  replication_test PRIVATE RANGEFS_EXAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/packaging/examples")
add_dependencies(replication_test rangefs)

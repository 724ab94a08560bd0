rangefs_add_test(backup rangefs_client rangefs_memory_disk rangefs_test_support rangefs_backup)
add_dependencies(backup_test rangefs sync_fault)
target_compile_definitions(backup_test
                           PRIVATE RANGEFS_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

rangefs_add_test(transfer rangefs_client rangefs_memory_disk rangefs_test_support rangefs_transfer)
add_dependencies(transfer_test rangefs sync_fault)
target_compile_definitions(transfer_test
                           PRIVATE RANGEFS_FIXTURE_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/fixtures")

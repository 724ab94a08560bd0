rangefs_add_test(failures rangefs_test_support rangefs_simulation_model rangefs_admin)
target_compile_definitions(failures_test
                           PRIVATE RANGEFS_WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/workloads")
add_dependencies(failures_test rangefs rangefs-load)

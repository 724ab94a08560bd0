add_subdirectory(${PROJECT_SOURCE_DIR}/examples examples)

rangefs_add_test(c_api rangefs::rangefs rangefs_test_support)
add_dependencies(c_api_test rangefs ledger_c ledger_cpp)

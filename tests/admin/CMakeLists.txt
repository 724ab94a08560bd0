pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)

rangefs_add_test(admin rangefs_admin rangefs_client rangefs_test_support PkgConfig::HTTPLIB)
add_dependencies(admin_test rangefs)

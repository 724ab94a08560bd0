pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)

rangefs_add_test(admin rangefs_admin rangefs_test_support PkgConfig::HTTPLIB)

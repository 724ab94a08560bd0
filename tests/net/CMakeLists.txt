find_package(OpenSSL REQUIRED)
rangefs_add_test(net rangefs_test_support OpenSSL::SSL)

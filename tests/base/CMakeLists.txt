rangefs_add_test(base rangefs_base)

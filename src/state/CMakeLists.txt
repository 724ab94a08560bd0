pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
rangefs_add_library(state rangefs_wire rangefs_locks absl::btree PkgConfig::xxhash)

pkg_check_modules(storage_libraries REQUIRED IMPORTED_TARGET GLOBAL lmdb libxxhash)
rangefs_add_library(
  storage rangefs_base PkgConfig::storage_libraries spdlog::spdlog absl::btree absl::cleanup
  absl::flat_hash_map absl::flat_hash_set absl::node_hash_map)

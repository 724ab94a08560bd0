# This directory has the interfaces and the formats. Each subdirectory uses only those that it links.
pkg_check_modules(storage_xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
rangefs_add_library(
  storage_base rangefs_base rangefs_wire PkgConfig::storage_xxhash spdlog::spdlog absl::btree absl::cleanup
  absl::flat_hash_map absl::flat_hash_set absl::inlined_vector absl::node_hash_map absl::strings)
target_sources(rangefs_storage_base PRIVATE schema/table_registry.cpp schema/unknown_clients.cpp)
foreach(directory log directory blocks apply retention migration checkpoint integrity snapshot engine)
  add_subdirectory(${directory})
endforeach()
add_library(rangefs_storage ALIAS rangefs_storage_engine)

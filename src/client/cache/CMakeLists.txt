rangefs_add_library(client_cache absl::flat_hash_map absl::inlined_vector)

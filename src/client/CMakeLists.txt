rangefs_add_library(client rangefs_wire rangefs_locks rangefs_net absl::btree absl::flat_hash_map
                    absl::inlined_vector absl::strings)

rangefs_add_library(server rangefs_access rangefs_state_model rangefs_net rangefs_wire spdlog::spdlog absl::flat_hash_map
                    absl::node_hash_map)

find_package(tomlplusplus REQUIRED)
rangefs_add_library(access rangefs_net rangefs_state_model absl::flat_hash_map absl::strings
                    absl::time tomlplusplus::tomlplusplus)

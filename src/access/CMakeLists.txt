find_package(tomlplusplus REQUIRED)
rangefs_add_library(access rangefs_net absl::flat_hash_map absl::strings absl::time
                    tomlplusplus::tomlplusplus)

rangefs_add_library(posix_platform rangefs_base rangefs_client spdlog::spdlog absl::flat_hash_map
                    absl::btree absl::hash)

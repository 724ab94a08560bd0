rangefs_add_library(mount_process rangefs_base rangefs_client PkgConfig::fuse3 spdlog::spdlog
                    absl::flat_hash_map absl::btree absl::hash absl::strings)

find_package(CLI11 REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)

rangefs_add_library(mount rangefs_base rangefs_client PkgConfig::fuse3 CLI11::CLI11 spdlog::spdlog
                    absl::flat_hash_map absl::btree absl::hash absl::strings)
target_compile_definitions(rangefs_mount PRIVATE FUSE_USE_VERSION=312)

find_package(CLI11 REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3>=3.14)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

rangefs_add_library(mount rangefs_base rangefs_client PkgConfig::fuse3 PkgConfig::systemd CLI11::CLI11 spdlog::spdlog
                    absl::flat_hash_map absl::btree absl::hash absl::strings)
target_compile_definitions(rangefs_mount PRIVATE FUSE_USE_VERSION=312)

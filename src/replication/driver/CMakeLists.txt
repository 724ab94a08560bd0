find_package(nlohmann_json REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)

rangefs_add_library(replication_driver rangefs_admin rangefs_net rangefs_replication_core
                    rangefs_storage rangefs_wire nlohmann_json::nlohmann_json spdlog::spdlog)
target_link_libraries(rangefs_replication_driver PRIVATE PkgConfig::HTTPLIB absl::strings
                                                         tomlplusplus::tomlplusplus)

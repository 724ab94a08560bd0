find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)

rangefs_add_library(etcd rangefs_base nlohmann_json::nlohmann_json spdlog::spdlog)
target_link_libraries(rangefs_etcd PRIVATE rangefs_net OpenSSL::SSL PkgConfig::HTTPLIB absl::strings
                                           absl::time)

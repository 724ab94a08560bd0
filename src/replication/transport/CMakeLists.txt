find_package(tomlplusplus REQUIRED)

rangefs_add_library(replication_transport rangefs_etcd rangefs_net rangefs_replication_core
                    rangefs_storage rangefs_version rangefs_wire absl::strings)
target_link_libraries(rangefs_replication_transport PRIVATE tomlplusplus::tomlplusplus)

find_package(ZLIB REQUIRED)
rangefs_add_library(cluster rangefs_access rangefs_client_driver rangefs_replication_driver rangefs_state absl::strings)
target_link_libraries(rangefs_cluster PRIVATE ZLIB::ZLIB)

find_package(CLI11 REQUIRED)
rangefs_add_library(transfer rangefs_admin rangefs_net rangefs_replication rangefs_storage
                    CLI11::CLI11 absl::strings)

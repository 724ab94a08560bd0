rangefs_add_library(backup rangefs_admin rangefs_client rangefs_net rangefs_replication_driver
                    rangefs_storage absl::strings absl::time)

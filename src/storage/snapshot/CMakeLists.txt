rangefs_add_library(storage_snapshot rangefs_storage_checkpoint rangefs_storage_integrity
                    rangefs_storage_retention)

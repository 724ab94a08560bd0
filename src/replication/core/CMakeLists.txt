rangefs_add_library(replication_core fmt::fmt)

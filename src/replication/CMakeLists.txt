rangefs_add_library(replication rangefs_base fmt::fmt)

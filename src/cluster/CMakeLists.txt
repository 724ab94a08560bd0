rangefs_add_library(cluster rangefs_replication rangefs_state absl::strings)

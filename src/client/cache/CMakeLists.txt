rangefs_add_library(client_cache absl::btree)

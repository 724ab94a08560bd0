rangefs_add_library(locks absl::btree)

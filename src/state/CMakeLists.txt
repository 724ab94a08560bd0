rangefs_add_library(state rangefs_wire rangefs_locks absl::btree)

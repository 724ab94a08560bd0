rangefs_add_library(state_model rangefs_wire rangefs_locks absl::btree)

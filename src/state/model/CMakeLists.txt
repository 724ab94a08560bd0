rangefs_add_library(state_model rangefs_wire rangefs_locks rangefs_storage absl::btree)

rangefs_add_library(locks rangefs_base absl::btree)

rangefs_add_library(client_session rangefs_wire absl::btree)

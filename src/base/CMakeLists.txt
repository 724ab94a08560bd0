rangefs_add_library(base fmt::fmt Threads::Threads)

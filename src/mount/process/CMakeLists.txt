rangefs_add_library(mount_process rangefs_posix_fencing PkgConfig::fuse3 absl::strings)

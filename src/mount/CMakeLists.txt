find_package(CLI11 REQUIRED)
pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET GLOBAL fuse3>=3.14)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
add_compile_definitions(FUSE_USE_VERSION=312)

foreach(directory process fuse inodes names fencing handlers)
  add_subdirectory(${directory})
endforeach()
rangefs_add_library(mount rangefs_mount_handlers PkgConfig::systemd CLI11::CLI11)

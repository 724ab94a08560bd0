find_package(tomlplusplus REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(rangefs ${sources})
target_link_libraries(rangefs PRIVATE rangefs_access rangefs_admin rangefs_cluster rangefs_mount rangefs_replication_driver rangefs_server rangefs_state rangefs_storage rangefs_transfer
                                      rangefs_version tomlplusplus::tomlplusplus)

# Requests allocate on one thread and free on another, where glibc's arenas contend. Sanitizers
# bring their own allocator.
if(NOT RANGEFS_SANITIZERS)
  find_package(mimalloc REQUIRED)
  target_link_libraries(rangefs PRIVATE mimalloc)
endif()

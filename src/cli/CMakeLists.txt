find_package(tomlplusplus REQUIRED)
add_subdirectory(group)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(rangefs ${sources})
target_link_libraries(rangefs PRIVATE rangefs_access rangefs_admin rangefs_backup rangefs_cli_group
                                      rangefs_cluster rangefs_heap rangefs_mount
                                      rangefs_replication_driver rangefs_server rangefs_state
                                      rangefs_storage rangefs_version tomlplusplus::tomlplusplus)

# Links to no product library: the checker must not share lock logic with what it checks.
add_library(rangefs_history STATIC checker.cpp file_checker.cpp history_file.cpp)
target_include_directories(rangefs_history PUBLIC ${PROJECT_SOURCE_DIR}/tools)
target_link_libraries(rangefs_history PUBLIC fmt::fmt Threads::Threads absl::btree
                                             absl::flat_hash_map absl::flat_hash_set)

add_executable(rangefs-history main.cpp)
target_link_libraries(rangefs-history PRIVATE rangefs_history)

# Prototypes of other layouts behind the same log, for journal/block-store.md.
find_library(rocksdb_library rocksdb)
if(rocksdb_library)
  add_executable(layout_benchmark EXCLUDE_FROM_ALL layout_benchmark.cpp data_files.cpp)
  target_include_directories(layout_benchmark PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(layout_benchmark PRIVATE rangefs_storage absl::random_random ${rocksdb_library})
endif()

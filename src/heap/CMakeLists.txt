rangefs_add_library(heap rangefs_base)

# Requests allocate on one thread and free on another, where glibc's arenas contend. Sanitizers
# bring their own allocator.
if(NOT RANGEFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(rangefs_heap PUBLIC PkgConfig::jemalloc)
  target_compile_definitions(rangefs_heap PRIVATE RANGEFS_HAS_JEMALLOC)
  target_link_options(rangefs_heap INTERFACE LINKER:--undefined=malloc_conf)
endif()

pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
foreach(directory authorization model access session linux_compat recovery locking delegation
                  arbitration mutation operations)
  add_subdirectory(${directory})
endforeach()
rangefs_add_library(state rangefs_state_operations)

foreach(directory core transport membership driver)
  add_subdirectory(${directory})
endforeach()

foreach(directory platform locks files coherence fencing)
  add_subdirectory(${directory})
endforeach()

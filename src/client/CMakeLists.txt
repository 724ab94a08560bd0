foreach(directory session cache model fencing data delegation locking core driver)
  add_subdirectory(${directory})
endforeach()
rangefs_add_library(client rangefs_client_driver)

add_library(sync_fault MODULE sync_fault.cpp)
set_target_properties(sync_fault PROPERTIES COMPILE_OPTIONS "" LINK_OPTIONS "")

add_library(rangefs_append_load STATIC append_load.cpp)
target_include_directories(rangefs_append_load PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rangefs_append_load PUBLIC rangefs_client)

add_executable(power_loss_load power_loss_load.cpp)
target_link_libraries(power_loss_load PRIVATE rangefs_append_load)

target_sources(storage_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR}/server_fault_test.cpp)
target_link_libraries(storage_test PRIVATE rangefs_append_load)
add_dependencies(storage_test rangefs sync_fault)

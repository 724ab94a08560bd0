file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(rangefs-roofline ${sources})
target_link_libraries(rangefs-roofline PRIVATE rangefs_server)

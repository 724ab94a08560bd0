# librangefs.so: the C API and the C++ client library. exports.map hides everything else.
configure_file(exports.map.in exports.map @ONLY)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(rangefs_shared SHARED ${sources})
add_library(rangefs::rangefs ALIAS rangefs_shared)
set_target_properties(rangefs_shared PROPERTIES
                      OUTPUT_NAME rangefs EXPORT_NAME rangefs SOVERSION 1 VERSION 1.3.0
                      LINK_DEPENDS ${CMAKE_CURRENT_BINARY_DIR}/exports.map)
target_compile_definitions(rangefs_shared PRIVATE RANGEFS_VERSION="${PROJECT_VERSION}")
target_include_directories(rangefs_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(rangefs_shared PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,rangefs_client>
                                             absl::strings fmt::fmt)
target_link_options(rangefs_shared PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_BINARY_DIR}/exports.map
                    LINKER:-Bsymbolic-functions
                    LINKER:-z,nodelete)  # Its detached threads can outlive the last client.

include(GNUInstallDirs)
install(TARGETS rangefs_shared EXPORT rangefs INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})

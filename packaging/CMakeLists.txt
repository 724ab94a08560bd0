# Installation rules. The library's own rule is in src/c_api.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

set(RANGEFS_PYTHON_DIRECTORY lib/python3.11/dist-packages CACHE STRING
    "Directory of the Python package, relative to the installation prefix")

install(PROGRAMS $<TARGET_FILE:rangefs> $<TARGET_FILE:rangefs-load> $<TARGET_FILE:rangefs-history>
        TYPE BIN)
install(PROGRAMS mount.rangefs TYPE SBIN)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/rangefs TYPE INCLUDE)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/workloads prometheus samba
        DESTINATION ${CMAKE_INSTALL_DATADIR}/rangefs)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/examples examples TYPE DOC)
file(GLOB top_documents CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/*.md)
install(FILES ${top_documents} TYPE DOC)
install(FILES rangefs.toml DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)

# The CMake package and the pkg-config file are relocatable.
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rangefs)
install(EXPORT rangefs NAMESPACE rangefs:: FILE rangefsConfig.cmake DESTINATION ${package_directory})
write_basic_package_version_file(rangefsConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rangefsConfigVersion.cmake DESTINATION ${package_directory})
file(RELATIVE_PATH library_to_include ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(rangefs.pc.in rangefs.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rangefs.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

# The Python package loads the librangefs.so.1 in its own directory, so each copy of it gets a link
# to the library of its own build or installation. PYTHONPATH=build/python uses the build.
file(GLOB python_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/python/rangefs/*.py
     ${PROJECT_SOURCE_DIR}/python/rangefs/py.typed)
set(python_build_directory ${PROJECT_BINARY_DIR}/python/rangefs)
file(COPY ${python_files} DESTINATION ${python_build_directory})
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${python_files})
file(CREATE_LINK ../../librangefs.so.1 ${python_build_directory}/librangefs.so.1 SYMBOLIC)
file(RELATIVE_PATH python_to_library ${CMAKE_INSTALL_PREFIX}/${RANGEFS_PYTHON_DIRECTORY}/rangefs
     ${CMAKE_INSTALL_FULL_LIBDIR}/librangefs.so.1)
file(CREATE_LINK ${python_to_library} ${CMAKE_CURRENT_BINARY_DIR}/librangefs.so.1 SYMBOLIC)
install(FILES ${python_files} ${CMAKE_CURRENT_BINARY_DIR}/librangefs.so.1
        DESTINATION ${RANGEFS_PYTHON_DIRECTORY}/rangefs)

# Manual pages take their option lists from --help when they are installed.
install(CODE "
  set(binary_directory [[${PROJECT_BINARY_DIR}]])
  set(manual_directory [[${CMAKE_INSTALL_MANDIR}]])
  set(version ${PROJECT_VERSION})
  include([[${CMAKE_CURRENT_SOURCE_DIR}/man/install.cmake]])")

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(HTTPLIB REQUIRED IMPORTED_TARGET cpp-httplib)
pkg_check_modules(UTF8PROC REQUIRED IMPORTED_TARGET libutf8proc)

# Embedded while configuring, so that the header exists for tools that do not build.
foreach(extension html css js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/index.${extension})
  file(READ page/index.${extension} page_${extension})
endforeach()
configure_file(embedded.h.in ${PROJECT_BINARY_DIR}/generated/admin_embedded.h @ONLY)

rangefs_add_library(admin rangefs_net rangefs_state absl::time nlohmann_json::nlohmann_json)
target_include_directories(rangefs_admin PRIVATE ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(rangefs_admin PRIVATE rangefs_access rangefs_version CLI11::CLI11 PkgConfig::HTTPLIB
                                            PkgConfig::UTF8PROC
                                            prometheus-cpp::core absl::flat_hash_map absl::strings
                                            spdlog::spdlog tomlplusplus::tomlplusplus)

find_package(OpenSSL REQUIRED)
rangefs_add_library(net rangefs_base absl::function_ref absl::strings OpenSSL::SSL spdlog::spdlog)

find_package(GnuTLS REQUIRED)
find_package(OpenSSL REQUIRED)
rangefs_add_library(net rangefs_base absl::strings GnuTLS::GnuTLS OpenSSL::Crypto spdlog::spdlog)

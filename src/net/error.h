#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <tl/expected.hpp>

namespace rangefs {

/// What the TLS peer's alert says about this side's certificate.
enum class CertificateRefusal { kNone, kRevoked, kInvalid };

struct NetError {
  int error_number = 0;  ///< An errno value. EPROTO for TLS failures, EINVAL for bad text.
  std::string message;   ///< Complete, for users.
  CertificateRefusal certificate_refusal = CertificateRefusal::kNone;
};

template <typename T>
using NetResult = tl::expected<T, NetError>;

inline tl::unexpected<NetError> make_net_error(int error_number, std::string message) {
  return tl::make_unexpected(NetError{error_number, std::move(message)});
}

/// An error with the message "`operation`: description of `error_number`".
inline tl::unexpected<NetError> make_system_error(int error_number, std::string_view operation) {
  return make_net_error(error_number, fmt::format("{}: {}", operation,
                                                  std::generic_category().message(error_number)));
}

}  // namespace rangefs

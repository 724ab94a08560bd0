#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "net/error.h"

namespace rangefs {

/// An unresolved TCP or Unix socket address.
struct Endpoint {
  std::string host;  ///< A name or numeric address, without brackets.
  uint16_t port = 0;
  std::string unix_path;  ///< If not empty, `host` and `port` are unused.

  [[nodiscard]] bool is_unix() const { return !unix_path.empty(); }
  bool operator==(const Endpoint&) const = default;
};

inline constexpr uint16_t kNfsPort = 2049;

/// Accepts HOST:PORT, [IPV6]:PORT and unix:PATH. Without ":PORT" the port is `default_port`.
NetResult<Endpoint> parse_endpoint(std::string_view text, uint16_t default_port = kNfsPort);
/// The inverse of `parse_endpoint`.
std::string format_endpoint(const Endpoint& endpoint);

/// A resolved address.
struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t length = sizeof(sockaddr_storage);

  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
};

/// Returns at least one address. Blocks on DNS unless the host is numeric, and fails with EAGAIN
/// if DNS is unavailable.
NetResult<std::vector<SocketAddress>> resolve_endpoint(const Endpoint& endpoint);
bool is_numeric_host(const std::string& host);
/// The numeric form of `address`. An unnamed Unix socket has the path "(unnamed)".
Endpoint convert_to_endpoint(const SocketAddress& address);
/// True for Unix sockets, 127.0.0.0/8 and ::1.
bool is_local_address(const SocketAddress& address);
/// The numeric addresses of this host's interfaces, sorted, without those for which
/// `is_local_address` is true.
NetResult<std::vector<std::string>> list_interface_addresses();

/// An IPv4 or IPv6 network. IPv4-mapped IPv6 addresses match IPv4 networks.
class IpNetwork {
 public:
  /// Accepts ADDRESS/PREFIX_LENGTH, or ADDRESS for one host.
  static NetResult<IpNetwork> parse(std::string_view text);
  [[nodiscard]] bool contains(const SocketAddress& address) const;
  [[nodiscard]] bool is_loopback() const;

 private:
  std::array<uint8_t, 16> prefix_{};
  unsigned prefix_length_ = 0;
};

/// Whether `host` is "localhost" or a loopback address.
[[nodiscard]] bool is_loopback_host(const std::string& host);

}  // namespace rangefs

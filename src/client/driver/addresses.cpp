#include "client/driver/addresses.h"

#include <algorithm>
#include <cstdio>

#include "client/session/errors.h"

namespace rangefs::client {
namespace {

Result<std::vector<Endpoint>> parse_endpoints(const std::vector<std::string>& addresses,
                                              NetResult<Endpoint> (*parse)(std::string_view)) {
  if (addresses.empty()) return tl::make_unexpected(make_errno_error(EINVAL, "addresses is empty"));
  std::vector<Endpoint> endpoints;
  for (const std::string& address : addresses) {
    NetResult<Endpoint> endpoint = parse(address);
    if (!endpoint) return tl::make_unexpected(make_errno_error(EINVAL, endpoint.error().message));
    endpoints.push_back(std::move(*endpoint));
  }
  return endpoints;
}

/// Parses a server of fs_locations. An IP address may be followed by the two bytes of a port, as in
/// "10.0.0.1.8.1" (RFC 8881 section 11.16).
NetResult<Endpoint> parse_location_server(std::string_view server) {
  const bool is_ipv6 = std::count(server.begin(), server.end(), ':') > 1 && server.front() != '[';
  const bool is_numeric =
      is_ipv6 || server.find_first_not_of("0123456789.") == std::string_view::npos;
  // A server must not be able to direct the client to a socket on the client's own host.
  if (server.starts_with("unix:")) return make_net_error(EINVAL, "a location names a Unix socket");
  if (!is_numeric) return parse_endpoint(server);
  Endpoint endpoint{.host = std::string{server}, .port = kNfsPort};
  const auto dot_count = std::count(server.begin(), server.end(), '.');
  if (dot_count != 2 && dot_count != 5) return endpoint;
  const size_t port_start = server.rfind('.', server.rfind('.') - 1);
  unsigned char high_byte = 0;
  unsigned char low_byte = 0;
  if (std::sscanf(endpoint.host.c_str() + port_start, ".%hhu.%hhu", &high_byte, &low_byte) != 2) {
    return make_net_error(EINVAL, fmt::format("invalid port in location \"{}\"", server));
  }
  endpoint.host.resize(port_start);
  endpoint.port = high_byte << 8 | low_byte;
  return endpoint;
}

}  // namespace

Result<std::vector<Endpoint>> parse_addresses(const std::vector<std::string>& addresses) {
  return parse_endpoints(addresses, [](std::string_view text) { return parse_endpoint(text); });
}

Result<std::vector<Endpoint>> parse_location_servers(const std::vector<std::string>& servers) {
  return parse_endpoints(servers, parse_location_server);
}

}  // namespace rangefs::client

#include "net/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <arpa/inet.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sys/un.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <optional>

namespace rangefs {
namespace {

using Ipv6Bytes = std::array<uint8_t, 16>;

constexpr std::string_view kUnixPrefix = "unix:";
constexpr size_t kMaxUnixPathLength = sizeof(sockaddr_un::sun_path) - 1;

std::optional<unsigned> parse_decimal(std::string_view text, unsigned maximum) {
  unsigned value = 0;
  if (!std::all_of(text.begin(), text.end(), absl::ascii_isdigit) ||
      !absl::SimpleAtoi(std::string(text), &value) || value > maximum) {
    return std::nullopt;
  }
  return value;
}

Ipv6Bytes map_to_ipv6(const in_addr& address) {
  Ipv6Bytes bytes{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  std::memcpy(&bytes[12], &address, sizeof(address));
  return bytes;
}

std::optional<Ipv6Bytes> get_ipv6_bytes(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET) {
    return map_to_ipv6(reinterpret_cast<const sockaddr_in&>(address.storage).sin_addr);
  }
  if (address.storage.ss_family != AF_INET6) return std::nullopt;
  Ipv6Bytes bytes;
  std::memcpy(bytes.data(), &reinterpret_cast<const sockaddr_in6&>(address.storage).sin6_addr,
              bytes.size());
  return bytes;
}

}  // namespace

NetResult<Endpoint> parse_endpoint(std::string_view text, uint16_t default_port) {
  const auto reject = [text](std::string_view reason) {
    return make_net_error(EINVAL, fmt::format("invalid address \"{}\": {}", text, reason));
  };
  if (text.starts_with(kUnixPrefix)) {
    const std::string_view path = text.substr(kUnixPrefix.size());
    if (path.empty() || path.size() > kMaxUnixPathLength) {
      return reject(fmt::format("the socket path must have 1 to {} bytes", kMaxUnixPathLength));
    }
    return Endpoint{.unix_path = std::string(path)};
  }

  constexpr std::string_view kSyntax = "expected HOST:PORT, [IPV6]:PORT or unix:PATH";
  const bool has_brackets = text.starts_with('[');
  const size_t host_end = text.find(has_brackets ? ']' : ':');
  if (has_brackets && host_end == std::string_view::npos) return reject(kSyntax);
  const std::string_view host =
      has_brackets ? text.substr(1, host_end - 1) : text.substr(0, host_end);
  const std::string_view suffix = text.substr(host.size() + (has_brackets ? 2 : 0));
  if (host.empty() || host.find_first_of("/ ,") != std::string_view::npos) return reject(kSyntax);
  if (suffix.empty()) return Endpoint{.host = std::string(host), .port = default_port};
  if (suffix.rfind(':') != 0) return reject(kSyntax);
  const auto port = parse_decimal(suffix.substr(1), UINT16_MAX);
  if (!port) return reject("the port must be a number from 0 to 65535");
  return Endpoint{.host = std::string(host), .port = static_cast<uint16_t>(*port)};
}

std::string format_endpoint(const Endpoint& endpoint) {
  if (endpoint.is_unix()) return fmt::format("{}{}", kUnixPrefix, endpoint.unix_path);
  if (endpoint.host.find(':') != std::string::npos) {
    return fmt::format("[{}]:{}", endpoint.host, endpoint.port);
  }
  return fmt::format("{}:{}", endpoint.host, endpoint.port);
}

NetResult<std::vector<SocketAddress>> resolve_endpoint(const Endpoint& endpoint) {
  std::vector<SocketAddress> addresses;
  if (endpoint.is_unix()) {
    if (endpoint.unix_path.size() > kMaxUnixPathLength) {
      return make_system_error(ENAMETOOLONG, format_endpoint(endpoint));
    }
    SocketAddress& address = addresses.emplace_back();
    auto& unix_address = reinterpret_cast<sockaddr_un&>(address.storage);
    unix_address.sun_family = AF_UNIX;
    endpoint.unix_path.copy(unix_address.sun_path, kMaxUnixPathLength);
    address.length = sizeof(unix_address);
    return addresses;
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &list);
  if (status != 0) {
    return make_net_error(
        status == EAI_AGAIN ? EAGAIN : EHOSTUNREACH,
        fmt::format("cannot resolve host \"{}\": {}", endpoint.host, gai_strerror(status)));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& address = addresses.emplace_back();
    std::memcpy(&address.storage, entry->ai_addr, entry->ai_addrlen);
    address.length = entry->ai_addrlen;
  }
  return addresses;
}

bool is_numeric_host(const std::string& host) {
  in6_addr address{};
  return inet_pton(host.find(':') == std::string::npos ? AF_INET : AF_INET6, host.c_str(),
                   &address) == 1;
}

Endpoint convert_to_endpoint(const SocketAddress& address) {
  if (address.storage.ss_family == AF_UNIX) {
    const char* path = reinterpret_cast<const sockaddr_un&>(address.storage).sun_path;
    return {.unix_path = *path != '\0' ? path : "(unnamed)"};
  }
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(address.get(), address.length, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
  // sin_port and sin6_port have the same offset.
  return {.host = host.data(),
          .port = ntohs(reinterpret_cast<const sockaddr_in&>(address.storage).sin_port)};
}

bool is_local_address(const SocketAddress& address) {
  static const IpNetwork ipv4_loopback = *IpNetwork::parse("127.0.0.0/8");
  static const IpNetwork ipv6_loopback = *IpNetwork::parse("::1");
  return address.storage.ss_family == AF_UNIX || ipv4_loopback.contains(address) ||
         ipv6_loopback.contains(address);
}

NetResult<std::vector<std::string>> list_interface_addresses() {
  ifaddrs* entry = nullptr;
  if (getifaddrs(&entry) != 0) return make_system_error(errno, "getifaddrs");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> entries{entry, freeifaddrs};
  std::vector<std::string> hosts;
  for (; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    address.length = family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    std::memcpy(&address.storage, entry->ifa_addr, address.length);
    const std::string host = convert_to_endpoint(address).host;
    if (!is_local_address(address)) hosts.push_back(host.substr(0, host.find('%')));
  }
  std::ranges::sort(hosts);
  return hosts;
}

NetResult<IpNetwork> IpNetwork::parse(std::string_view text) {
  const size_t slash_index = text.find('/');
  const std::string address(text.substr(0, slash_index));
  IpNetwork network;
  unsigned bit_count = 128;
  if (in_addr ipv4{}; inet_pton(AF_INET, address.c_str(), &ipv4) == 1) {
    network.prefix_ = map_to_ipv6(ipv4);
    bit_count = 32;
  } else if (inet_pton(AF_INET6, address.c_str(), network.prefix_.data()) != 1) {
    return make_net_error(
        EINVAL, fmt::format("invalid network \"{}\": expected ADDRESS/PREFIX_LENGTH, such as "
                            "10.1.0.0/16 or fd00::/8",
                            text));
  }
  const auto length = slash_index == std::string_view::npos
                          ? bit_count
                          : parse_decimal(text.substr(slash_index + 1), bit_count);
  if (!length) {
    return make_net_error(
        EINVAL, fmt::format("invalid network \"{}\": the prefix length must be from 0 to {}", text,
                            bit_count));
  }
  network.prefix_length_ = 128 - bit_count + *length;
  return network;
}

bool IpNetwork::is_loopback() const {
  const auto is_within = [this](std::string_view text, unsigned byte_count) {
    return prefix_length_ >= 8 * byte_count &&
           std::equal(prefix_.begin(), prefix_.begin() + byte_count, parse(text)->prefix_.begin());
  };
  return is_within("127.0.0.0", 13) || is_within("::1", 16);
}

bool is_loopback_host(const std::string& host) {
  const auto network = IpNetwork::parse(host);
  return host == "localhost" || (network && network->is_loopback());
}

bool IpNetwork::contains(const SocketAddress& address) const {
  const auto bytes = get_ipv6_bytes(address);
  if (!bytes) return false;
  const unsigned byte_count = prefix_length_ / 8;
  const unsigned bit_count = prefix_length_ % 8;
  return std::equal(prefix_.begin(), prefix_.begin() + byte_count, bytes->begin()) &&
         (bit_count == 0 || ((prefix_[byte_count] ^ (*bytes)[byte_count]) >> (8 - bit_count)) == 0);
}

}  // namespace rangefs

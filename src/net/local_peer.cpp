#include "net/local_peer.h"

#include <linux/inet_diag.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <cstring>
#include <span>

#include "base/unique_fd.h"

namespace rangefs {
namespace {

/// An address in the family in which the kernel routes it: an IPv4-mapped one is IPv4.
struct IpAddress {
  uint8_t family = AF_INET;
  uint16_t network_order_port = 0;
  std::span<const uint8_t> bytes;
  uint32_t interface_index = 0;
};

IpAddress get_ip_address(const SocketAddress& address) {
  if (address.storage.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address.storage);
    return {AF_INET, ipv4.sin_port, {reinterpret_cast<const uint8_t*>(&ipv4.sin_addr), 4}};
  }
  const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address.storage);
  const std::span<const uint8_t> bytes{ipv6.sin6_addr.s6_addr};
  if (IN6_IS_ADDR_V4MAPPED(&ipv6.sin6_addr)) return {AF_INET, ipv6.sin6_port, bytes.last(4)};
  return {AF_INET6, ipv6.sin6_port, bytes, ipv6.sin6_scope_id};
}

/// The start of the kernel's reply; `Reply{}` if that is an error. Empty if the kernel cannot be
/// asked. It replies within `send`.
template <typename Reply, typename Request>
std::optional<Reply> call_netlink(int protocol, uint16_t type, const Request& body,
                                  uint16_t flags = NLM_F_REQUEST) {
  const struct {
    nlmsghdr header;
    Request body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = type, .nlmsg_flags = flags}, body};
  struct {
    nlmsghdr header;
    Reply body;
  } reply{};
  const UniqueFd socket{::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, protocol)};
  if (send(socket.get(), &request, sizeof request, 0) != sizeof request ||
      recv(socket.get(), &reply, sizeof reply, MSG_DONTWAIT) < 0) {
    return std::nullopt;
  }
  return reply.header.nlmsg_type == NLMSG_ERROR ? Reply{} : reply.body;
}

/// True unless the kernel says that `address` belongs to another host. With routing by source
/// address, a remote one may have no route.
bool may_be_own_address(const IpAddress& address) {
  struct {
    rtmsg route;
    rtattr attribute;
    std::array<uint8_t, 16> destination;
    rtattr interface_attribute;
    uint32_t interface_index;
  } request{.route = {.rtm_family = address.family,
                      .rtm_dst_len = static_cast<uint8_t>(8 * address.bytes.size())},
            .attribute = {.rta_len = RTA_LENGTH(16), .rta_type = RTA_DST},
            .interface_attribute = {.rta_len = RTA_LENGTH(4), .rta_type = RTA_OIF},
            .interface_index = address.interface_index};
  std::copy(address.bytes.begin(), address.bytes.end(), request.destination.begin());
  const auto route = call_netlink<rtmsg>(NETLINK_ROUTE, RTM_GETROUTE, request);
  return !route || route->rtm_type == RTN_LOCAL;
}

LocalPeer get_unix_peer(int socket) {
  ucred credentials{};
  socklen_t length = sizeof credentials;
  if (getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) return {};
  length = 0;
  getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, nullptr, &length);
  std::vector<gid_t> groups(length / sizeof(gid_t));
  if (getsockopt(socket, SOL_SOCKET, SO_PEERGROUPS, groups.data(), &length) != 0) groups.clear();
  groups.push_back(credentials.gid);
  return {credentials.uid, std::move(groups)};
}

}  // namespace

std::optional<LocalPeer> find_local_peer(const SocketAddress& own_address,
                                         const SocketAddress& peer_address) {
  const IpAddress own = get_ip_address(own_address);
  const IpAddress peer = get_ip_address(peer_address);
  if (!is_local_address(peer_address) && !may_be_own_address(peer)) return std::nullopt;

  inet_diag_req_v2 request{.sdiag_family = peer.family,
                           .sdiag_protocol = IPPROTO_TCP,
                           .id = {.idiag_sport = peer.network_order_port,
                                  .idiag_dport = own.network_order_port,
                                  .idiag_if = peer.interface_index,
                                  .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  std::memcpy(request.id.idiag_src, peer.bytes.data(), peer.bytes.size());
  std::memcpy(request.id.idiag_dst, own.bytes.data(), own.bytes.size());
  const auto found = call_netlink<inet_diag_msg>(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, request);
  // A closed socket has no inode and reports user 0. Without a match, a listener may be reported.
  if (!found || found->idiag_inode == 0 || found->idiag_state == TCP_LISTEN) return LocalPeer{};
  return LocalPeer{.uid = found->idiag_uid};
}

std::optional<LocalPeer> find_local_peer(int socket, const SocketAddress& peer_address) {
  if (peer_address.storage.ss_family == AF_UNIX) return get_unix_peer(socket);
  SocketAddress own_address;
  if (getsockname(socket, own_address.get(), &own_address.length) != 0) return LocalPeer{};
  return find_local_peer(own_address, peer_address);
}

tl::expected<void, std::string> check_tcp_peer_lookup() {
  // A dump that selects no state ends at once, with 0 or a negative errno value.
  struct DumpEnd {
    int status = -ENOENT;
  };
  const inet_diag_req_v2 request{.sdiag_family = AF_INET, .sdiag_protocol = IPPROTO_TCP};
  const auto end = call_netlink<DumpEnd>(NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, request,
                                         NLM_F_REQUEST | NLM_F_DUMP);
  if (end && end->status == 0) return {};
  return tl::make_unexpected(
      "the kernel cannot name the users of local TCP clients; run `modprobe tcp_diag`, and permit "
      "AF_NETLINK sockets, or listen only on Unix sockets");
}

}  // namespace rangefs

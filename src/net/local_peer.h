#pragma once

// Asks the kernel which user owns the other end of a connection.

#include <sys/types.h>

#include <optional>
#include <vector>

#include "net/address.h"

namespace rangefs {

struct LocalPeer {
  /// Empty if the kernel cannot name the user, as after the peer has closed its socket.
  std::optional<uid_t> uid;
  /// Known only for a Unix socket. Includes the primary group.
  std::optional<std::vector<gid_t>> groups;
};

/// For the TCP connection between `own_address` and `peer_address`. Empty if the peer is on another
/// host, or in another network namespace.
std::optional<LocalPeer> find_local_peer(const SocketAddress& own_address,
                                         const SocketAddress& peer_address);

/// The same for an accepted TCP or Unix socket.
std::optional<LocalPeer> find_local_peer(int socket, const SocketAddress& peer_address);

/// Fails if the kernel can name the user of no TCP socket, so that no local peer could be admitted.
tl::expected<void, std::string> check_tcp_peer_lookup();

}  // namespace rangefs

#pragma once

#include "net/tls.h"

namespace rangefs {

/// How the mount of `serve --mount` authenticates itself to the other members of its group.
struct MountKey {
  /// `mount_secret` is a result of `derive_mount_secret`.
  MountKey(TlsRole role, std::string_view mount_secret);

  std::string id;  ///< Sent in cleartext, so that a server can tell whether it has the same key.
  TlsContext context;
};

/// The result gives no access to the replication protocol.
std::string derive_mount_secret(std::string_view group_secret);

}  // namespace rangefs

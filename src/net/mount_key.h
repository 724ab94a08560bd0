#pragma once

#include "net/tls.h"

namespace rangefs {

/// How the mount of `serve --mount` and the other servers of its cluster authenticate each other:
/// the X25519 key pair of a replica group. Thread-safe.
class MountKey {
 public:
  /// `mount_secret` is a result of `derive_mount_secret`.
  explicit MountKey(std::string_view mount_secret);

  /// In hexadecimal. It is sent in cleartext and stored in etcd.
  [[nodiscard]] const std::string& get_public_key() const { return public_key_; }
  /// For TLS with the secret that only the holders of this key and of the peer's can compute.
  [[nodiscard]] NetResult<TlsContext> create_context(TlsRole role,
                                                     std::string_view peer_public_key) const;

 private:
  std::string private_key_;
  std::string public_key_;
};

/// The result gives no access to the replication protocol.
std::string derive_mount_secret(std::string_view group_secret);

/// The file beside the mount secret's that lists the public keys which the mount accepts.
inline std::string get_server_keys_path(const std::string& key_path) {
  return key_path + ".servers";
}

}  // namespace rangefs

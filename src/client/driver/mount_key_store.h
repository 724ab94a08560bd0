#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/mount_key.h"

namespace rangefs::client {

struct MountKeys {
  MountKey own_key;
  std::vector<std::string> server_keys;  ///< The public keys of the cluster's groups.

  [[nodiscard]] bool trusts_server(std::string_view public_key) const;
};

/// The keys that a server gives to the mount of `serve --mount`, in files of its data directory.
/// They change when a single server becomes a member, or a group joins the cluster. Thread-safe.
class MountKeyStore {
 public:
  /// `key_path` has the mount secret. See `get_server_keys_path`.
  explicit MountKeyStore(std::string key_path) : key_path_(std::move(key_path)) {}

  /// Reads the files again. One that is missing or empty keeps its last contents, because the mount
  /// must outlive its member's disk. No value until there has been a secret.
  [[nodiscard]] std::optional<MountKeys> load_keys();

 private:
  const std::string key_path_;
  std::mutex mutex_;
  std::string secret_;
  std::vector<std::string> server_keys_;
};

}  // namespace rangefs::client

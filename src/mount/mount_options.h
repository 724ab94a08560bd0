#pragma once

#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "rangefs/types.h"

namespace rangefs::mount {

/// See MountSupervisor.
inline constexpr int kStartLockDescriptor = 3;

struct MountOptions {
  std::string source;  ///< As given; shown in /proc/mounts.
  std::string mountpoint;
  std::string export_path = "/";
  client::ClientOptions client;
  std::vector<std::string> fuse_options;  ///< libfuse validates them.
  std::string mount_key_path;             ///< Set by `serve --mount`. See MountKey.
  /// Set by `serve --mount`. The process mounts before it connects, connects without a timeout,
  /// never unmounts, and closes kStartLockDescriptor once it serves.
  bool is_supervised = false;
  bool follows_symlinks = true;  ///< False for `nosymfollow`, which libfuse does not know.
  /// The option `shared_mappings` lets programs use MAP_SHARED on any file, from Linux 6.16 on. It
  /// is off because the kernel can lose what a direct read puts into such a mapping, and because
  /// each exclusive unlock must then write back all mappings of the mount. Turn it on only for a
  /// program whose mmap fails with ENODEV; SQLite does not need it.
  /// See journal/design/mount/shared-mappings-on-request.md.
  bool allows_shared_mappings = false;
};

/// `source` is "ADDRESS[,ADDRESS...][:/PATH]". Each of `options` is "NAME" or "NAME=VALUE", as in
/// fstab. The error is a message that names the invalid option.
[[nodiscard]] tl::expected<MountOptions, std::string> parse_mount_options(
    const std::string& source, const std::string& mountpoint,
    const std::vector<std::string>& options);

}  // namespace rangefs::mount

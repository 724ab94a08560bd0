#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

namespace rangefs::mount {

inline constexpr std::string_view kMountType = "fuse.rangefs";

/// See proc_pid_mountinfo(5) and mount_namespaces(7).
struct MountEntry {
  uint64_t mount_id = 0;
  uint64_t parent_id = 0;
  dev_t device = 0;
  std::string root;  ///< The mounted directory of the file system.
  std::string mountpoint;
  std::string type;
  std::string source;
  bool is_shared = false;
  bool is_unbindable = false;
};

/// The mounts of this process's mount namespace. Sends no request to a file system.
[[nodiscard]] std::vector<MountEntry> read_mount_table();

/// The paths at which the root of the file system `device` is in that table.
[[nodiscard]] std::vector<std::string> list_mountpoints(dev_t device);

}  // namespace rangefs::mount

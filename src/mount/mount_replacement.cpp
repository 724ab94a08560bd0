#include "mount/mount_replacement.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/unique_fd.h"
#include "mount/mountpoint.h"
#include "mount/process/mount_table.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

using Result = tl::expected<void, std::string>;

/// MOVE_MOUNT_BENEATH of Linux 6.5.
constexpr unsigned kMoveMountBeneath = 0x200;

/// Describes `errno`.
tl::unexpected<std::string> make_call_error(std::string_view call_name) {
  return tl::make_unexpected(
      fmt::format("{}: {}", call_name, std::generic_category().message(errno)));
}

/// An unattached bind mount of `path`, without the mounts below it.
UniqueFd clone_mount(const fs::path& path) {
  return UniqueFd{open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)};
}

bool set_propagation(const fs::path& path, unsigned long flags) {
  return ::mount(nullptr, path.c_str(), nullptr, flags, nullptr) == 0;
}

/// Runs `action` with a copy of the mount namespace, whose mounts are peers of the shared ones.
Result call_in_peer_namespace(const MountAction& action) {
  const auto run_thread = [&]() -> Result {
    if (unshare(CLONE_NEWNS) != 0) return make_call_error("unshare");
    // The namespace outlasts this call briefly, and a remaining peer would become the master.
    const absl::Cleanup leave_peer_groups = [] { set_propagation("/", MS_REC | MS_PRIVATE); };
    return action();
  };
  return std::async(std::launch::async, run_thread).get();
}

Result call_in_private_namespace(const MountAction& action) {
  return call_in_peer_namespace([&]() -> Result {
    if (!set_propagation("/", MS_REC | MS_PRIVATE)) return make_call_error("mount(MS_PRIVATE)");
    return action();
  });
}

Result detach_dead_mounts(const fs::path& mountpoint) {
  while (has_dead_mount(mountpoint)) {
    if (umount2(mountpoint.c_str(), MNT_DETACH) != 0) return make_call_error("umount2");
  }
  return {};
}

/// The mount to which `path` leads. Sends no request to it.
tl::expected<MountEntry, std::string> find_mount(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) {
    return make_call_error("statx");
  }
  for (const MountEntry& entry : read_mount_table()) {
    if (entry.mount_id == status.stx_mnt_id) return entry;
  }
  return tl::make_unexpected(fmt::format("/proc/self/mountinfo lacks {}", path.native()));
}

tl::expected<bool, std::string> is_mount_root(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, 0, &status) != 0) return make_call_error("statx");
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

struct UnattachedMount {
  UniqueFd descriptor;
  /// The directory under the dead mount is the root of another mount.
  bool covers_mount = false;
};

tl::expected<UnattachedMount, std::string> create_unattached_mount(
    const fs::path& mountpoint, const MountAction& create_mount) {
  UnattachedMount new_mount;
  const Result result = call_in_private_namespace([&]() -> Result {
    if (Result detached = detach_dead_mounts(mountpoint); !detached) return detached;
    const auto covers_mount = is_mount_root(mountpoint);
    if (!covers_mount) return tl::make_unexpected(covers_mount.error());
    new_mount.covers_mount = *covers_mount;
    if (Result created = create_mount(); !created) return created;
    new_mount.descriptor = clone_mount(mountpoint);
    return new_mount.descriptor ? Result{} : make_call_error("open_tree");
  });
  return result.map([&] { return std::move(new_mount); });
}

/// The kernel puts a propagated mount beneath an existing one. So this attaches `new_mount` to a
/// temporary peer of the parent mount, which is shared for the duration of the call.
Result propagate_beneath(const UniqueFd& new_mount, const fs::path& mountpoint) {
  const fs::path directory = mountpoint.parent_path();
  const auto parent = find_mount(directory);
  if (!parent) return tl::make_unexpected(parent.error());
  if (!set_propagation(parent->mountpoint, MS_SHARED)) return make_call_error("mount(MS_SHARED)");
  // Without peers, a slave keeps its master, and any other mount becomes private.
  const absl::Cleanup restore_propagation = [&] {
    if (!parent->is_shared) set_propagation(parent->mountpoint, MS_SLAVE);
  };
  const UniqueFd peer = clone_mount(directory);
  if (!peer) return make_call_error("open_tree");
  return call_in_private_namespace([&]() -> Result {
    if (move_mount(peer.get(), "", AT_FDCWD, directory.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0 ||
        move_mount(new_mount.get(), "", peer.get(), mountpoint.filename().c_str(),
                   MOVE_MOUNT_F_EMPTY_PATH) != 0) {
      return make_call_error("move_mount");
    }
    return {};
  });
}

/// Attaches `new_mount` on top of the dead mount, and then removes that from under it: the unmount
/// of a peer propagates to it, and the kernel moves the mount on top down. The dead mount and the
/// one that it covers must be shared.
Result replace_through_peer(const UniqueFd& new_mount, const fs::path& mountpoint) {
  constexpr unsigned kEmptyPaths = MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH;
  const UniqueFd dead_mount{open(mountpoint.c_str(), O_PATH | O_CLOEXEC)};
  if (!dead_mount) return make_call_error("open");
  // Only a thread of this namespace can attach a mount in it.
  std::promise<bool> may_attach;
  auto attachment = std::async(std::launch::async, [&, signal = may_attach.get_future()]() mutable {
    if (!signal.get() || move_mount(new_mount.get(), "", dead_mount.get(), "", kEmptyPaths) == 0) {
      return Result{};
    }
    return Result{make_call_error("move_mount")};
  });
  Result result = call_in_peer_namespace([&]() -> Result {
    // A copy of the new mount must not cover the peer.
    const UniqueFd peer{open(mountpoint.c_str(), O_PATH | O_CLOEXEC)};
    if (!set_propagation(mountpoint, MS_PRIVATE)) return make_call_error("mount(MS_PRIVATE)");
    may_attach.set_value(true);
    if (Result attached = attachment.get(); !attached) return attached;
    // Without this call of Linux 5.15, a dead mount that has submounts stays under the new one.
    move_mount(dead_mount.get(), "", peer.get(), "", kEmptyPaths | MOVE_MOUNT_SET_GROUP);
    return detach_dead_mounts(mountpoint);
  });
  if (attachment.valid()) may_attach.set_value(false);
  return result;
}

/// For a dead mount that covers another mount, beneath which `propagate_beneath` would attach. No
/// path leads to the covered one. If it has lost the propagation type of `prepare_replacement`,
/// that changes only with all of the parent's tree.
Result replace_covering_mount(const UniqueFd& new_mount, const fs::path& mountpoint) {
  const auto dead_mount = find_mount(mountpoint);
  const auto parent = find_mount(mountpoint.parent_path());
  if (!dead_mount || !parent) return tl::make_unexpected((parent ? dead_mount : parent).error());
  const std::vector<MountEntry> table = read_mount_table();
  const auto covered = std::ranges::find(table, dead_mount->parent_id, &MountEntry::mount_id);
  if (dead_mount->is_shared && covered != table.end() && covered->is_shared) {
    return replace_through_peer(new_mount, mountpoint);
  }
  const fs::path root = parent->mountpoint;
  if (std::ranges::any_of(table, [&](const MountEntry& entry) {
        return (entry.is_shared || entry.is_unbindable) &&
               (fs::path{entry.mountpoint} / "").native().starts_with((root / "").native());
      })) {
    return tl::make_unexpected(
        "it covers another mount, which is not shared, and this kernel cannot attach between them; "
        "end the programs that use it, unmount it, and run `mount --make-shared` on that path");
  }
  if (!set_propagation(root, MS_REC | MS_SHARED)) return make_call_error("mount(MS_SHARED)");
  const absl::Cleanup restore_propagation = [&] { set_propagation(root, MS_REC | MS_SLAVE); };
  return replace_through_peer(new_mount, mountpoint);
}

/// Dead mounts can remain on top of `new_mount`.
Result attach_mount(const UnattachedMount& new_mount, const fs::path& mountpoint) {
  if (move_mount(new_mount.descriptor.get(), "", AT_FDCWD, mountpoint.c_str(),
                 MOVE_MOUNT_F_EMPTY_PATH | kMoveMountBeneath) == 0) {
    return {};
  }
  if (errno != EINVAL) return make_call_error("move_mount");
  return new_mount.covers_mount ? replace_covering_mount(new_mount.descriptor, mountpoint)
                                : propagate_beneath(new_mount.descriptor, mountpoint);
}

Result swap_mounts(const UnattachedMount& new_mount, const fs::path& mountpoint) {
  const auto device =
      read_device_number(fmt::format("/proc/self/fd/{}", new_mount.descriptor.get()).c_str());
  if (!device) return make_call_error("statx");
  if (Result attached = attach_mount(new_mount, mountpoint); !attached) return attached;
  // A process that was killed here has left a second dead mount.
  while (read_device_number(mountpoint.c_str()) != device) {
    const std::vector<std::string> paths = list_mountpoints(*device);
    if (std::ranges::find(paths, mountpoint.native()) == paths.end()) {
      return tl::make_unexpected("another process has changed the mounts there");
    }
    if (umount2(mountpoint.c_str(), MNT_DETACH) != 0) return make_call_error("umount2");
  }
  return {};
}

}  // namespace

Result prepare_replacement(const fs::path& mountpoint) {
  // The kernel checks the privilege, then the flags, and then the descriptors.
  if (move_mount(-1, "", -1, "", kMoveMountBeneath) != 0 && errno != EINVAL) return {};
  return is_mount_root(mountpoint)
      .and_then([&](bool covers_mount) -> Result {
        if (!covers_mount || set_propagation(mountpoint, MS_SHARED)) return {};
        return make_call_error("mount(MS_SHARED)");
      })
      .map_error([&](const std::string& reason) {
        return fmt::format("mountpoint {}: {}", mountpoint.native(), reason);
      });
}

Result replace_mount(const fs::path& mountpoint, const MountAction& create_mount) {
  return create_unattached_mount(mountpoint, create_mount)
      .and_then(
          [&](const UnattachedMount& new_mount) { return swap_mounts(new_mount, mountpoint); })
      .map_error([&](const std::string& reason) {
        return fmt::format("cannot replace the dead mount at {}: {}{}", mountpoint.native(), reason,
                           geteuid() == 0
                               ? ""
                               : "; end the programs that use it, and run `fusermount3 -uz` on it");
      });
}

}  // namespace rangefs::mount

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

Result call_in_private_namespace(const MountAction& action) {
  const auto run_thread = [&]() -> Result {
    if (unshare(CLONE_NEWNS) != 0) return make_call_error("unshare");
    if (!set_propagation("/", MS_REC | MS_PRIVATE)) return make_call_error("mount(MS_PRIVATE)");
    return action();
  };
  return std::async(std::launch::async, run_thread).get();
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
    while (has_dead_mount(mountpoint)) {
      if (umount2(mountpoint.c_str(), MNT_DETACH) != 0) return make_call_error("umount2");
    }
    struct statx status {};
    if (statx(AT_FDCWD, mountpoint.c_str(), 0, 0, &status) != 0) return make_call_error("statx");
    new_mount.covers_mount = (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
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
  fs::path parent_root = mountpoint;
  struct statx status {};
  while ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0 && parent_root.has_relative_path()) {
    parent_root = parent_root.parent_path();
    if (statx(AT_FDCWD, parent_root.c_str(), 0, STATX_MNT_ID, &status) != 0) {
      return make_call_error("statx");
    }
  }
  const bool was_shared = is_shared_mount(status.stx_mnt_id);
  if (!set_propagation(parent_root, MS_SHARED)) return make_call_error("mount(MS_SHARED)");
  // Without peers, a slave keeps its master, and any other mount becomes private.
  const absl::Cleanup restore_propagation = [&] {
    if (!was_shared) set_propagation(parent_root, MS_SLAVE);
  };
  const UniqueFd peer = clone_mount(directory);
  if (!peer) return make_call_error("open_tree");
  return call_in_private_namespace([&]() -> Result {
    if (move_mount(peer.get(), "", AT_FDCWD, directory.c_str(), MOVE_MOUNT_F_EMPTY_PATH) != 0 ||
        move_mount(new_mount.get(), "", peer.get(), mountpoint.filename().c_str(),
                   MOVE_MOUNT_F_EMPTY_PATH) != 0) {
      return make_call_error("move_mount");
    }
    // The namespace outlasts this call briefly, and a remaining peer would become the master.
    mount_attr attributes{.propagation = MS_PRIVATE};
    if (mount_setattr(peer.get(), "", AT_EMPTY_PATH | AT_RECURSIVE, &attributes,
                      sizeof attributes) != 0) {
      return make_call_error("mount_setattr");
    }
    return {};
  });
}

Result attach_beneath(const UnattachedMount& new_mount, const fs::path& mountpoint) {
  if (move_mount(new_mount.descriptor.get(), "", AT_FDCWD, mountpoint.c_str(),
                 MOVE_MOUNT_F_EMPTY_PATH | kMoveMountBeneath) == 0) {
    return {};
  }
  if (errno != EINVAL) return make_call_error("move_mount");
  // A propagated mount would go beneath that one too, which would then be detached.
  if (new_mount.covers_mount) {
    return tl::make_unexpected(
        "it covers another mount, and this kernel cannot attach between them; end the programs "
        "that use it, and unmount it");
  }
  return propagate_beneath(new_mount.descriptor, mountpoint);
}

Result swap_mounts(const UnattachedMount& new_mount, const fs::path& mountpoint) {
  const auto device =
      read_device_number(fmt::format("/proc/self/fd/{}", new_mount.descriptor.get()).c_str());
  if (!device) return make_call_error("statx");
  if (Result attached = attach_beneath(new_mount, mountpoint); !attached) return attached;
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

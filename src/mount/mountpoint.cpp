#include "mount/mountpoint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <mntent.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/unique_fd.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

tl::unexpected<std::string> make_mountpoint_error(const fs::path& path, std::string_view reason) {
  return tl::make_unexpected(fmt::format("mountpoint {}: {}", path.native(), reason));
}

bool is_mount_root(const fs::path& path) {
  struct statx status {};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

bool has_rangefs_mount(const fs::path& mountpoint) {
  // The table also lists a copy that another mount hides.
  if (struct statfs status{};
      statfs(mountpoint.c_str(), &status) == 0 && status.f_type != FUSE_SUPER_MAGIC) {
    return false;
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> table{setmntent("/proc/thread-self/mounts", "re"),
                                                    endmntent};
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (entry->mnt_dir == mountpoint && std::string_view{entry->mnt_type} == kMountType) {
      return true;
    }
  }
  return false;
}

}  // namespace

tl::expected<fs::path, std::string> resolve_mountpoint(const fs::path& path) {
  const UniqueFd directory{open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC)};
  if (!directory) return make_mountpoint_error(path, std::strerror(errno));
  std::error_code error;
  fs::path canonical_path =
      fs::read_symlink(fmt::format("/proc/self/fd/{}", directory.get()), error);
  if (error) return make_mountpoint_error(path, "/proc/self/fd: " + error.message());
  return canonical_path;
}

std::optional<MountRecord> find_mount_record(const fs::path& path) {
  const std::optional<dev_t> device = read_device_number(path.c_str());
  return device ? MountRecord::find_record(*device) : std::nullopt;
}

std::optional<MountEntry> find_rangefs_mount(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return std::nullopt;
  }
  for (const MountEntry& entry : read_mount_table()) {
    if (entry.mount_id == status.stx_mnt_id && entry.type == kMountType) return entry;
  }
  return std::nullopt;
}

bool has_running_mount(const fs::path& path) {
  const std::optional<MountRecord> record = find_mount_record(path);
  return record && record->is_running() && is_mount_root(path);
}

tl::expected<void, std::string> check_no_running_mount(const fs::path& mountpoint) {
  if (!has_running_mount(mountpoint)) return {};
  return make_mountpoint_error(mountpoint, "rangefs is already mounted there");
}

bool unmount_unused(const fs::path& mountpoint) {
  if (umount2(mountpoint.c_str(), 0) == 0) return true;
  if (errno != EPERM) return false;
  const std::array<const char*, 4> arguments{"fusermount3", "-uq", mountpoint.c_str(), nullptr};
  pid_t process_id = -1;
  int status = -1;
  return posix_spawnp(&process_id, arguments[0], nullptr, nullptr,
                      const_cast<char**>(arguments.data()), environ) == 0 &&
         waitpid(process_id, &status, 0) == process_id && status == 0;
}

bool has_dead_mount(const fs::path& mountpoint) {
  std::error_code error;
  // Unlike stat, statfs is never answered from the kernel's cache.
  std::ignore = fs::space(mountpoint, error);
  return error == std::errc::not_connected || error == std::errc::connection_aborted;
}

tl::expected<uid_t, std::string> check_mountpoint(const fs::path& mountpoint) {
  struct stat status {};
  if (stat(mountpoint.c_str(), &status) != 0) {
    return make_mountpoint_error(mountpoint, std::strerror(errno));
  }
  if (has_rangefs_mount(mountpoint)) {
    return make_mountpoint_error(mountpoint, "rangefs is already mounted there");
  }
  return status.st_uid;
}

}  // namespace rangefs::mount

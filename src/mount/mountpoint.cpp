#include "mount/mountpoint.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <algorithm>
#include <cstring>
#include <memory>

#include "base/unique_fd.h"
#include "mount/fencing/mount_record.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

tl::unexpected<std::string> make_mountpoint_error(const fs::path& path, std::string_view reason) {
  return tl::make_unexpected(fmt::format("mountpoint {}: {}", path.native(), reason));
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
    if (entry->mnt_dir == mountpoint && std::string_view{entry->mnt_type} == "fuse.rangefs") {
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

bool has_running_mount(const fs::path& path) {
  const auto mountpoint = resolve_mountpoint(path);
  if (!mountpoint) return false;
  const auto records = MountRecord::list_records(*mountpoint, geteuid());
  const std::optional<dev_t> device = read_device_number(mountpoint->c_str());
  return records && std::ranges::any_of(*records, [&](const MountRecord& record) {
           return record.get_device() == device && record.is_running();
         });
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

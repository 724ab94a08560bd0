#include "mount/fencing/device_attribute.h"

#include <absl/strings/numbers.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <ctime>

#include "mount/fencing/mount_record.h"
#include "mount/process/mount_table.h"

namespace rangefs::mount {
namespace {

constexpr const char* kDeviceAttribute = "user.rangefs.device";

/// False if `device` has ended, or is known to be the number of a later file system.
bool may_be_previous_mount(const std::filesystem::path& mountpoint, dev_t device) {
  struct stat status {};
  struct sysinfo system {};
  if (stat(mountpoint.c_str(), &status) == 0 && sysinfo(&system) == 0 &&
      status.st_ctime < std::time(nullptr) - system.uptime) {
    return false;
  }
  return MountRecord::has_file_system(device) && !MountRecord::find_record(device) &&
         std::ranges::none_of(read_mount_table(),
                              [&](const MountEntry& entry) { return entry.device == device; });
}

}  // namespace

tl::expected<void, std::string> record_mount_of_0_4_0(const std::filesystem::path& mountpoint) {
  std::array<char, 32> text{};
  dev_t device = 0;
  if (getxattr(mountpoint.c_str(), kDeviceAttribute, text.data(), text.size() - 1) <= 0 ||
      !absl::SimpleAtoi(text.data(), &device)) {
    return {};
  }
  if (may_be_previous_mount(mountpoint, device)) {
    const auto record = MountRecord::create(mountpoint, device);
    if (!record) return tl::make_unexpected(record.error());
  }
  removexattr(mountpoint.c_str(), kDeviceAttribute);
  return {};
}

}  // namespace rangefs::mount

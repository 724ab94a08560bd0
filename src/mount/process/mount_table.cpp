#include "mount/process/mount_table.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <fstream>

namespace rangefs::mount {

std::vector<std::string> list_mountpoints(dev_t device) {
  const std::string device_text = fmt::format("{}:{}", major(device), minor(device));
  std::vector<std::string> paths;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    // proc_pid_mountinfo(5): mount ID, parent ID, device, root, mountpoint.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.at(2) != device_text || fields.at(3) != "/") continue;
    paths.push_back(absl::StrReplaceAll(
        fields.at(4), {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\134", "\\"}}));
  }
  return paths;
}

bool is_shared_mount(uint64_t mount_id) {
  const std::string prefix = fmt::format("{} ", mount_id);
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    // The optional fields precede the separator.
    if (line.starts_with(prefix)) return line.find(" shared:") < line.find(" - ");
  }
  return false;
}

}  // namespace rangefs::mount

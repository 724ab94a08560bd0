#include "mount/process/mount_table.h"

#include <absl/strings/str_replace.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

namespace rangefs::mount {

std::vector<MountEntry> read_mount_table() {
  std::vector<MountEntry> entries;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    MountEntry& entry = entries.emplace_back();
    std::istringstream fields(line);
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char colon = 0;
    fields >> entry.mount_id >> entry.parent_id >> major_number >> colon >> minor_number;
    entry.device = makedev(major_number, minor_number);
    // The paths can contain white space other than a blank.
    std::getline(fields.ignore(), entry.root, ' ');
    std::getline(fields, entry.mountpoint, ' ');
    for (std::string field; fields >> field && field != "-";) {
      entry.is_shared |= field.starts_with("shared:");
      entry.is_unbindable |= field == "unbindable";
    }
    fields >> entry.type;
    std::getline(fields.ignore(), entry.source, ' ');
    for (std::string* text : {&entry.mountpoint, &entry.source}) {
      absl::StrReplaceAll(
          {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\043", "#"}, {"\\134", "\\"}},
          text);
    }
  }
  return entries;
}

std::vector<std::string> list_mountpoints(dev_t device) {
  std::vector<std::string> paths;
  for (MountEntry& entry : read_mount_table()) {
    if (entry.device == device && entry.root == "/") paths.push_back(std::move(entry.mountpoint));
  }
  return paths;
}

}  // namespace rangefs::mount

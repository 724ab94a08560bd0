#include "mount/process/mount_table.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

bool may_use_other_path(const fs::path& process, dev_t device, const std::string& mountpoint) {
  std::vector<fs::path> references{process / "cwd", process / "root"};
  for (const char* name : {"fd", "map_files"}) {
    std::error_code error;
    for (fs::directory_iterator entry{process / name, error}, end; entry != end;
         entry.increment(error)) {
      references.push_back(entry->path());
    }
    if (error == std::errc::permission_denied) return true;
  }
  std::set<uint64_t> mount_ids;
  for (const fs::path& reference : references) {
    struct statx status {};
    if (statx(AT_FDCWD, reference.c_str(), AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) != 0) {
      // Another user's FUSE mount refuses `statx`, but not `readlink`.
      std::error_code error;
      if (errno == EACCES) std::ignore = fs::read_symlink(reference, error);
      if (error == std::errc::permission_denied) return true;
    } else if (makedev(status.stx_dev_major, status.stx_dev_minor) == device) {
      mount_ids.insert(status.stx_mnt_id);
    }
  }
  if (mount_ids.empty()) return false;
  for (const MountEntry& entry : read_mount_table(process)) {
    if (entry.mountpoint == mountpoint) mount_ids.erase(entry.mount_id);
  }
  return !mount_ids.empty();
}

}  // namespace

bool may_have_user_at_other_path(dev_t device, const std::string& mountpoint) {
  return std::ranges::any_of(list_process_ids(), [&](pid_t process_id) {
    return may_use_other_path("/proc/" + std::to_string(process_id), device, mountpoint);
  });
}

std::vector<MountEntry> read_mount_table(const std::string& process) {
  std::vector<MountEntry> entries;
  std::ifstream table(process + "/mountinfo");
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

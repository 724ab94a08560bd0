#include "mount/fencing/fence_report.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <functional>

#include "base/process_status.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {
namespace {

namespace fs = std::filesystem;

/// Whether the process has a descriptor, a mapping, or its working or root directory on `device`,
/// and one of `inode_numbers` unless that is empty.
bool uses_file(pid_t process_id, dev_t device, const std::set<ino_t>& inode_numbers) {
  const auto matches = [&](const FileIdentity& file) {
    return file.device == device &&
           (inode_numbers.empty() || inode_numbers.contains(file.inode_number));
  };
  const fs::path directory = fmt::format("/proc/{}", process_id);
  std::vector<FileIdentity> files = list_open_files(process_id);
  for (const char* name : {"cwd", "root"}) {
    if (const auto file = read_file_identity((directory / name).c_str())) files.push_back(*file);
  }
  if (std::ranges::any_of(files, matches)) return true;
  std::ifstream mappings{directory / "maps"};
  for (std::string line; std::getline(mappings, line);) {
    unsigned major_number = 0;
    unsigned minor_number = 0;
    ino_t inode_number = 0;
    if (std::sscanf(line.c_str(), "%*s %*s %*s %x:%x %lu", &major_number, &minor_number,
                    &inode_number) == 3 &&
        matches({makedev(major_number, minor_number), inode_number})) {
      return true;
    }
  }
  return false;
}

/// Whether `device` is mounted in the process's mount namespace, such as a container's.
bool has_mount(pid_t process_id, dev_t device) {
  const std::string expected_field = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream mounts{fmt::format("/proc/{}/mountinfo", process_id)};
  for (std::string field, rest; mounts >> field >> field >> field && std::getline(mounts, rest);) {
    if (field == expected_field) return true;
  }
  return false;
}

std::string format_processes(const std::function<bool(pid_t)>& is_included) {
  std::vector<std::string> names;
  for (const pid_t process_id : list_process_ids()) {
    if (!is_included(process_id)) continue;
    names.push_back(fmt::format("{} ({})", process_id, get_recent_process_name(process_id)));
  }
  return names.empty() ? "none that this user can see in this PID namespace"
                       : fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

std::vector<std::string> list_fence_causes(const MountRecord& record,
                                           const std::vector<MountRecord>& predecessors) {
  std::vector<std::string> causes;
  if (const std::set<ino_t> inode_numbers = record.read_lost_files(); !inode_numbers.empty()) {
    causes.push_back(fmt::format(
        "a lost lock's descriptor is open on inode {}; processes with such a file open: {}",
        fmt::join(inode_numbers, ", "), format_processes([&](pid_t process_id) {
          return uses_file(process_id, record.get_device(), inode_numbers);
        })));
  }
  for (const MountRecord& predecessor : predecessors) {
    const dev_t device = predecessor.get_device();
    if (!predecessor.fences_successor()) continue;
    causes.push_back(fmt::format(
        "the previous mount (device {}:{}) is still in use; processes that use it or have it "
        "mounted: {}",
        major(device), minor(device), format_processes([&](pid_t process_id) {
          return uses_file(process_id, device, {}) || has_mount(process_id, device);
        })));
  }
  return causes;
}

}  // namespace rangefs::mount

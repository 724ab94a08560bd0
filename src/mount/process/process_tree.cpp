#include "mount/process/process_tree.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>

#include "base/process_status.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

std::optional<struct statx> read_cached_status(const char* path) {
  struct statx status {};
  if (statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_INO | STATX_TYPE, &status) != 0)
    return std::nullopt;
  return status;
}

dev_t get_device_number(const struct statx& status) {
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

}  // namespace

std::optional<ProcessNode> read_process_node(pid_t thread_id) {
  const StatusFile status{thread_id};
  ProcessNode node;
  if (!absl::SimpleAtoi(status.get_field("Tgid"), &node.process_id) ||
      !absl::SimpleAtoi(status.get_field("PPid"), &node.parent_id)) {
    return std::nullopt;
  }
  node.max_start_time = read_start_time(node.process_id);
  node.min_start_time =
      node.max_start_time - Duration{std::chrono::seconds{1}} / sysconf(_SC_CLK_TCK);
  return node;
}

std::vector<ProcessNode> list_ancestry(const ProcessNode& process) {
  std::vector ancestry{process};
  while (const auto parent = read_process_node(ancestry.back().parent_id)) {
    ancestry.push_back(*parent);
  }
  return ancestry;
}

std::vector<pid_t> list_process_ids() {
  std::vector<pid_t> process_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    if (pid_t process_id = 0; absl::SimpleAtoi(entry->path().filename().string(), &process_id)) {
      process_ids.push_back(process_id);
    }
  }
  return process_ids;
}

std::vector<FileIdentity> list_open_files(pid_t thread_id) {
  std::vector<FileIdentity> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error), end;
       entry != end; entry.increment(error)) {
    if (const auto file = read_file_identity(entry->path().c_str())) files.push_back(*file);
  }
  return files;
}

std::optional<std::string> find_descriptor_path(const FileIdentity& file) {
  for (const pid_t process_id : list_process_ids()) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process_id), error),
         end;
         entry != end; entry.increment(error)) {
      if (read_file_identity(entry->path().c_str()) == file) return entry->path();
    }
  }
  return std::nullopt;
}

std::optional<FileIdentity> read_file_identity(const char* path) {
  const auto status = read_cached_status(path);
  if (!status) return std::nullopt;
  return FileIdentity{get_device_number(*status), status->stx_ino};
}

std::optional<dev_t> read_device_number(const char* path) {
  const auto status = read_cached_status(path);
  return status ? std::optional{get_device_number(*status)} : std::nullopt;
}

}  // namespace rangefs::mount

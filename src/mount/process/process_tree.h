#pragma once

// Queries of /proc for the ancestors and the descriptors of a process.

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace rangefs::mount {

struct ProcessNode {
  pid_t process_id = 0;
  pid_t parent_id = 0;
  /// Bounds on the time of its creation, which /proc rounds.
  TimePoint min_start_time;
  TimePoint max_start_time;
};

/// The process of the thread. No value if there is none, or if /proc hides it.
[[nodiscard]] std::optional<ProcessNode> read_process_node(pid_t thread_id);
/// `process`, its parent, and so on.
[[nodiscard]] std::vector<ProcessNode> list_ancestry(const ProcessNode& process);
[[nodiscard]] std::vector<pid_t> list_process_ids();

struct FileIdentity {
  dev_t device = 0;
  ino_t inode_number = 0;
  bool operator==(const FileIdentity&) const = default;
};

/// The file of each of the thread's descriptors. Sends no request to a file system, but can wait
/// for an execve of that process.
[[nodiscard]] std::vector<FileIdentity> list_open_files(pid_t thread_id);

/// The path in /proc of a descriptor of `file`, in any process. Has the same properties.
[[nodiscard]] std::optional<std::string> find_descriptor_path(const FileIdentity& file);

/// These send no request to the file system of `path`.
[[nodiscard]] std::optional<FileIdentity> read_file_identity(const char* path);
[[nodiscard]] std::optional<dev_t> read_device_number(const char* path);

}  // namespace rangefs::mount

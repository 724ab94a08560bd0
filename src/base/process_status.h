#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace rangefs {

/// The contents of /proc/TID/status. Reading it does not wait for that thread.
class StatusFile {
 public:
  explicit StatusFile(pid_t thread_id);

  /// Empty if there is no such field or thread, or if /proc hides the thread.
  [[nodiscard]] std::string get_field(std::string_view name) const;

 private:
  std::string text_;
};

struct ProcessStatus {
  pid_t process_id = 0;
  uid_t uid = 0;                 ///< The one that file access uses.
  std::vector<uint32_t> groups;  ///< The supplementary groups.
};

/// Of the thread `thread_id`. Empty if there is none, or /proc hides it.
std::optional<ProcessStatus> read_process_status(pid_t thread_id);
/// The same, but it reuses a result that the calling thread has read within the last second.
std::optional<ProcessStatus> get_recent_process_status(pid_t thread_id);
/// At most 15 bytes, and at most 0.1 s old. Empty if there is no such process.
std::string get_recent_process_name(pid_t process_id);

inline constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
/// Distinguishes this run of the kernel from all others. Empty if it cannot be read.
std::string read_boot_id();

}  // namespace rangefs

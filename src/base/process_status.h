#pragma once

#include <sys/types.h>

#include <optional>
#include <string>

namespace rangefs {

struct ProcessStatus {
  pid_t process_id = 0;
  uid_t uid = 0;     ///< The one that file access uses.
  std::string name;  ///< At most 15 bytes.
};

/// Of the process that has the thread `thread_id`. Empty if there is none, or /proc hides it. Does
/// not wait for that process.
std::optional<ProcessStatus> read_process_status(pid_t thread_id);

}  // namespace rangefs

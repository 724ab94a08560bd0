#include "base/process_status.h"

#include <fmt/core.h>

#include <fstream>
#include <limits>

namespace rangefs {

std::optional<ProcessStatus> read_process_status(pid_t thread_id) {
  std::ifstream lines{fmt::format("/proc/{}/status", thread_id)};
  ProcessStatus status;
  for (std::string key; lines >> key; lines.ignore(std::numeric_limits<int>::max(), '\n')) {
    if (key == "Tgid:") lines >> status.process_id;
    if (key != "Uid:") continue;
    // The real, effective, saved and file system IDs.
    for (int index = 0; index < 4; ++index) lines >> status.uid;
    // A thread has a name of its own.
    std::getline(std::ifstream{fmt::format("/proc/{}/comm", status.process_id)}, status.name);
    return status;
  }
  return std::nullopt;
}

}  // namespace rangefs

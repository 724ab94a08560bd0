#pragma once

#include <sys/types.h>

#include "load/measurement.h"

namespace rangefs::load {

struct UsageSources {
  pid_t server_pid = 0;  ///< A process ID of 0 gives zeros.
  pid_t mount_pid = 0;
  std::vector<pid_t> client_pids;
  std::filesystem::path
      data_directory;  ///< Of the server. Without one there, no message is counted.
};

/// Reads the running totals from /proc and from the server. The `_cores` members of the result hold
/// CPU seconds. Takes several milliseconds. Thread-safe.
Usage read_usage_totals(TimePoint start_time, const UsageSources& sources);

/// The use in each interval between two consecutive elements of `totals`.
std::vector<Usage> compute_usage(const std::vector<Usage>& totals);

}  // namespace rangefs::load

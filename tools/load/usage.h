#pragma once

#include <sys/types.h>

#include "load/measurement.h"

namespace rangefs::load {

/// Reads CPU and memory use from /proc.
class UsageMonitor {
 public:
  /// The use since the previous call. A process ID of 0 gives zeros.
  Usage measure_usage(double time, pid_t server_pid, pid_t mount_pid);

 private:
  /// The `_cores` members hold cumulative CPU seconds.
  Usage previous_;
};

}  // namespace rangefs::load

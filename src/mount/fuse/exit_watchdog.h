#pragma once

#include <sys/types.h>

namespace rangefs::mount {

/// A child process that lets a killed mount process finish exiting. A KeyedExecutor's thread
/// waits uninterruptibly for requests to the mount, and keeps /dev/fuse open while it does. Once
/// the constructing thread has died, the child fails every request until that wait has ended.
class ExitWatchdog {
 public:
  /// `fuse_descriptor` must be non-blocking. `device` is that of its file system.
  ExitWatchdog(int fuse_descriptor, dev_t device);
  ExitWatchdog(const ExitWatchdog&) = delete;
  ExitWatchdog& operator=(const ExitWatchdog&) = delete;
  /// Ends the child.
  ~ExitWatchdog();

 private:
  pid_t process_id_ = -1;
};

}  // namespace rangefs::mount

#pragma once

#include <poll.h>

#include <atomic>

#include "base/unique_fd.h"
#include "mount/fencing/record_publisher.h"
#include "posix/platform/scheduler.h"

namespace rangefs::mount {

/// Records the paths to which the mount is moved or bound, so that a successor at such a path finds
/// it even after it has been detached. Must outlive the scheduler's tasks.
class MountTableMonitor {
 public:
  /// Calls `handle_change` once.
  MountTableMonitor(Scheduler& scheduler, RecordPublisher& publisher);

  /// Has an event after each change of the mount table.
  [[nodiscard]] pollfd get_poll_entry() const { return {table_.get(), POLLPRI, 0}; }
  void handle_change();

 private:
  Scheduler& scheduler_;
  RecordPublisher& publisher_;
  const UniqueFd table_;
  std::atomic<bool> has_queued_task_ = false;
};

}  // namespace rangefs::mount

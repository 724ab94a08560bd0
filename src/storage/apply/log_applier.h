#pragma once

#include "storage/apply/space_monitor.h"

namespace rangefs {

/// Applies durable frames to the AppliedState. Not thread-safe.
class LogApplier {
 public:
  /// Gets each operation on data once readers of the AppliedState see it.
  using RetireHook = std::function<void(const Operation&, LogPosition)>;

  /// The references must outlive the applier.
  LogApplier(AppliedState& state, LogWriter& log, SpaceMonitor& space, RetireHook retire_operation,
             bool has_threads)
      : state_(state),
        log_(log),
        space_(space),
        retire_operation_(std::move(retire_operation)),
        write_queue_("store-write", has_threads ? 1 : 0) {}

  /// Applies one batch, of about `max_size` bytes at most. Returns whether to call it again at
  /// once.
  bool apply_frames(size_t max_size);

 private:
  AppliedState& state_;
  LogWriter& log_;
  SpaceMonitor& space_;
  const RetireHook retire_operation_;
  std::vector<Frame> unpublished_frames_;  ///< Applied, but their blocks could not be written.
  uint64_t merge_bytes_ = 0;               ///< Reserved for those frames.
  TaskQueue write_queue_;
};

}  // namespace rangefs

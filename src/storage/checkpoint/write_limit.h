#pragma once

#include "base/time.h"

namespace rangefs {

/// The log offset up to which writes are admitted. A burst may use half of the log. A longer
/// overload advances at the pace of writeback. Reads no clock. Not thread-safe.
class WriteLimit {
 public:
  /// Log offsets, and the log's size.
  struct Progress {
    uint64_t capacity = 0;
    uint64_t checkpoint_offset = 0;
    uint64_t written_back_offset = 0;
    uint64_t replay_end_offset = 0;
    uint64_t end_offset = 0;
    bool is_committing = false;  ///< Whether a checkpoint is encoded, but not committed.
  };

  /// The rest is left to namespace changes and recovery records, so that an OPEN never waits.
  static uint64_t get_max_offset(const Progress& progress) {
    return progress.checkpoint_offset + progress.capacity / 4 * 3;
  }

  /// Returns the new limit.
  uint64_t update_limit(const Progress& progress);
  /// Writeback has had nothing to do for `duration`.
  void add_idle_time(Duration duration);

 private:
  uint64_t limit_offset_ = UINT64_MAX;
  /// How far writers may be ahead of writeback.
  uint64_t window_bytes_ = UINT64_MAX / 2;
};

}  // namespace rangefs

#pragma once

#include "storage/log/log_writer.h"

namespace rangefs {

/// Enlarges the log of a running store as files are added, so that it holds a burst that updates
/// half of them. See journal/design/storage/log-growth.md.
///
/// The new part is allocated and zeroed. Frames are then written at their locations for both sizes,
/// until a checkpoint after the first such frame records the new size.
class LogGrowth {
 public:
  /// `disk` and `log` must outlive this object.
  LogGrowth(Disk& disk, LogWriter& log, uint64_t max_log_bytes)
      : disk_(disk), log_(log), max_log_bytes_(max_log_bytes) {}

  /// Prepares one part of a larger log, if one is needed. Returns whether it did. Not thread-safe.
  bool grow_log(uint64_t file_count, uint64_t available_bytes);

 private:
  Disk& disk_;
  LogWriter& log_;
  const uint64_t max_log_bytes_;
  bool has_failed_ = false;
  uint64_t target_capacity_ = 0;
  uint64_t zeroed_size_ = 0;  ///< Includes the current capacity.
};

}  // namespace rangefs

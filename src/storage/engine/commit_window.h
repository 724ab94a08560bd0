#pragma once

#include <deque>

#include "storage/store_types.h"

namespace rangefs {

/// Limits the data that is logged but not durable, because a recovery record waits for all of it.
/// Not thread-safe.
class CommitWindow {
 public:
  /// Two frames: one is filled while the other is synced.
  static constexpr uint64_t kMaxBytes = uint64_t{4} << 20;

  void add_write(LogPosition position, uint64_t byte_count) {
    writes_.push_back({position, byte_count});
    byte_count_ += byte_count;
  }
  /// How much more can be written before writes wait.
  uint64_t compute_headroom(LogPosition durable_position) {
    for (; !writes_.empty() && writes_.front().position <= durable_position; writes_.pop_front()) {
      byte_count_ -= writes_.front().byte_count;
    }
    return kMaxBytes - std::min(kMaxBytes, byte_count_);
  }

 private:
  struct Write {
    LogPosition position = 0;
    uint64_t byte_count = 0;
  };

  std::deque<Write> writes_;
  uint64_t byte_count_ = 0;
};

}  // namespace rangefs

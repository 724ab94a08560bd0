#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"

namespace rangefs {

/// When a primary's entries were committed, for the lag of each copy. Not thread-safe.
class CommitHistory {
 public:
  void record_position(uint64_t position, TimePoint now) {
    if (!samples_.empty() && position <= samples_.back().position) return;
    if (!samples_.empty() && now - samples_.back().time < kResolution) {
      samples_.back().position = position;
      return;
    }
    if (samples_.size() == kMaxSampleCount) samples_.pop_front();
    samples_.push_back({position, now});
  }

  /// For how long a copy that ends at `position` has lacked a committed entry. Not 0 if it lacks
  /// one. Under constant writes, the result stops growing after about a minute.
  [[nodiscard]] Duration get_lag(uint64_t position, TimePoint now) const {
    const auto sample = std::ranges::upper_bound(samples_, position, {}, &Sample::position);
    return sample == samples_.end() ? Duration{} : std::max(now - sample->time, Duration{1});
  }

 private:
  static constexpr Duration kResolution = std::chrono::milliseconds{5};
  static constexpr size_t kMaxSampleCount = 8192;

  struct Sample {
    uint64_t position = 0;
    TimePoint time;
  };

  std::deque<Sample> samples_;
};

}  // namespace rangefs

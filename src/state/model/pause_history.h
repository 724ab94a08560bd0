#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/time.h"

namespace rangefs {

/// The recent intervals of real time that lease time omits. Thread-safe.
class PauseHistory {
 public:
  explicit PauseHistory(TimePoint now) : tick_time_(now) {}

  /// At a tick at `now` that has advanced lease time by `step`. Calls must not overlap.
  void record_tick(TimePoint now, Duration step);
  [[nodiscard]] TimePoint get_tick_time() const { return tick_time_; }
  /// The omitted part of the time from `start` to `now`, including a pause that no tick has ended.
  [[nodiscard]] Duration get_paused_duration(TimePoint start, TimePoint now) const;

 private:
  struct Pause {
    TimePoint start;
    TimePoint end;
  };

  std::atomic<TimePoint> tick_time_;
  mutable std::mutex mutex_;
  std::deque<Pause> pauses_;  ///< Ascending.
};

}  // namespace rangefs

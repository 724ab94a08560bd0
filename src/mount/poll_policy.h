#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace rangefs::mount {

/// Decides whether a thread without work polls for more, which saves a wakeup, or sleeps. It stops
/// polling for a while when that does not pay: the work may have to come from a thread that needs
/// the same CPU. Not thread-safe.
class PollPolicy {
 public:
  /// Call each time that there is no work. Work is expected before `deadline`.
  [[nodiscard]] bool should_poll(TimePoint now, TimePoint deadline) {
    const TimePoint previous_time = std::exchange(last_poll_time_, TimePoint{});
    if (previous_time != TimePoint{}) {
      if (now >= deadline) score_ -= kMissPenalty;
      if (score_ <= 0 || now > previous_time + kMaxPreemptionDuration) suspend_polling(now);
    }
    if (now >= deadline || now < resume_time_) return false;
    last_poll_time_ = now;
    return true;
  }

  /// Call each time that there is work.
  void record_work(TimePoint now) {
    const TimePoint previous_time = std::exchange(last_poll_time_, TimePoint{});
    if (previous_time == TimePoint{}) return;
    if (now > previous_time + kMaxPreemptionDuration) return suspend_polling(now);
    score_ = std::min(score_ + 1, kMaxScore);
  }

  /// A longer gap between two polls means that the CPU is shared. A thread that sleeps then gets it
  /// back sooner.
  static constexpr std::chrono::microseconds kMaxPreemptionDuration{1000};
  static constexpr std::chrono::milliseconds kSuspensionDuration{20};

 private:
  static constexpr int kMaxScore = 16;
  static constexpr int kMissPenalty = 4;

  void suspend_polling(TimePoint now) {
    resume_time_ = now + kSuspensionDuration;
    score_ = kMissPenalty;
  }

  TimePoint last_poll_time_;  // Zero unless the thread is polling.
  TimePoint resume_time_;
  int score_ = kMaxScore;
};

}  // namespace rangefs::mount

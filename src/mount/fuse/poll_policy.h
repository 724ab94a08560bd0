#pragma once

#include "base/time.h"

namespace rangefs::mount {

/// Decides whether a thread without work polls for more, which saves a wakeup, or sleeps. It
/// suspends polling while too little work arrives in time, or while a busy thread shares the CPU.
/// The thread must yield between two polls. Not thread-safe.
class PollPolicy {
 public:
  /// Call each time that there is no work. Work is expected before `deadline`.
  [[nodiscard]] bool should_poll(TimePoint now, TimePoint deadline);
  /// Call each time that there is work, with the time at which the thread looked for it.
  void record_work(TimePoint now);

 private:
  static constexpr int kMaxScore = 16;
  static constexpr int kMissPenalty = 4;

  /// Ends the current poll. Returns false if there is none.
  bool end_poll(TimePoint now);

  TimePoint poll_time_;  // Zero unless the thread is polling.
  TimePoint resume_time_;
  Duration preemption_holdoff_{};
  int score_ = kMaxScore;  // Each poll that finds work adds 1.
};

}  // namespace rangefs::mount

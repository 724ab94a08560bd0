#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "base/time.h"

namespace rangefs {

/// The start times of running reads. Thread-safe, without a mutex or a shared cache line.
class PendingReads {
 public:
  /// Returns the result of `read`. Does not record a read whose slot has an older one.
  auto track_read(const auto& read) {
    static std::atomic<size_t> thread_count = 0;
    thread_local const size_t index = thread_count++ % kSlotCount;
    std::atomic<TimePoint>& start_time = slots_[index].start_time;
    TimePoint expected = TimePoint::max();
    const bool is_recorded =
        start_time.compare_exchange_strong(expected, BootClock::get_recent_time());
    auto result = read();
    if (is_recorded) start_time.store(TimePoint::max(), std::memory_order_release);
    return result;
  }

  [[nodiscard]] Duration get_longest_duration() const {
    const TimePoint now = BootClock::now();
    TimePoint oldest_time = now;
    for (const Slot& slot : slots_) oldest_time = std::min(oldest_time, slot.start_time.load());
    return now - oldest_time;
  }

 private:
  static constexpr size_t kSlotCount = 128;
  struct alignas(64) Slot {
    std::atomic<TimePoint> start_time = TimePoint::max();
  };

  std::array<Slot, kSlotCount> slots_;
};

}  // namespace rangefs

#pragma once

#include <atomic>

#include "base/time.h"

namespace rangefs::client {

/// Finds time that CLOCK_BOOTTIME has not counted. That clock can stop while a virtual machine is
/// paused, and the wall clock is then set forward. A step for another reason costs one renewal of
/// the lease. Thread-safe, except that calls of `take_reading` must be serialized.
class PauseDetector {
 public:
  struct Reading {
    TimePoint now;
    Duration uncounted_time{};  ///< Since the latest `take_reading`.
  };

  [[nodiscard]] Reading read_clock() const {
    const auto [now, step] = measure_step();
    return {now, step > kMinStep ? step : Duration{}};
  }

  /// The same, but no later reading includes this `uncounted_time`.
  [[nodiscard]] Reading take_reading() {
    const auto [now, step] = measure_step();
    if (std::chrono::abs(step) > kMinStep) offset_ = offset_.load() + step;
    return {now, step > kMinStep ? step : Duration{}};
  }

  PauseDetector() { offset_ = measure_step().second; }

 private:
  /// Above the resolution of the coarse clock, and within the margin of a lease of 1 s.
  static constexpr Duration kMinStep = std::chrono::milliseconds{100};

  [[nodiscard]] std::pair<TimePoint, Duration> measure_step() const {
    timespec wall_time{};
    clock_gettime(CLOCK_REALTIME_COARSE, &wall_time);
    const TimePoint now = BootClock::now();
    return {now, std::chrono::seconds{wall_time.tv_sec} + Duration{wall_time.tv_nsec} -
                     now.time_since_epoch() - offset_.load(std::memory_order_relaxed)};
  }

  std::atomic<Duration> offset_{};  // The wall clock minus CLOCK_BOOTTIME.
};

}  // namespace rangefs::client

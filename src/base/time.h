#pragma once

#include <chrono>
#include <ctime>

namespace rangefs {

/// CLOCK_BOOTTIME: monotonic, and counts the time during which the machine is suspended.
struct BootClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec value{};
    clock_gettime(CLOCK_BOOTTIME, &value);
    return time_point{std::chrono::seconds{value.tv_sec} + duration{value.tv_nsec}};
  }

  /// At most one kernel tick old, and several times cheaper. The coarse wall clock is the only
  /// coarse one that advances during a suspension; here it only shows that time has passed.
  static time_point get_recent_time() {
    thread_local timespec previous_tick{};
    thread_local time_point recent_time;
    timespec tick{};
    clock_gettime(CLOCK_REALTIME_COARSE, &tick);
    if (tick.tv_nsec != previous_tick.tv_nsec || tick.tv_sec != previous_tick.tv_sec) {
      previous_tick = tick;
      recent_time = now();
    }
    return recent_time;
  }
};

using Duration = BootClock::duration;
using TimePoint = BootClock::time_point;

}  // namespace rangefs

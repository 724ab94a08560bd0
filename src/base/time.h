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
};

using Duration = BootClock::duration;
using TimePoint = BootClock::time_point;

}  // namespace rangefs

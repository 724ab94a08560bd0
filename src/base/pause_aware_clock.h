#pragma once

#include "base/time.h"

namespace rangefs {

/// BootClock plus all forward steps of the wall clock since this process first read it.
/// CLOCK_BOOTTIME can stop while a virtual machine is paused, and the wall clock is then set
/// forward. A step for another reason counts too, so this clock may end a lease that the process
/// holds, but none that it has granted. A step of over 30 ms always shows at once. Thread-safe.
struct PauseAwareClock {
  struct Reading {
    TimePoint now;
    Duration uncounted_time{};  ///< How far `now` is ahead of BootClock. Never decreases.
  };

  static Reading read_clock();
  static TimePoint now() { return read_clock().now; }
};

}  // namespace rangefs

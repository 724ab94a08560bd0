#pragma once

#include <thread>

#include "base/time.h"

namespace rangefs {

/// Long enough for a loaded machine under a sanitizer.
inline constexpr std::chrono::seconds kTestTimeout{60};

/// Polls `predicate` until it holds. Returns false after `timeout`.
template <typename Predicate>
[[nodiscard]] bool wait_until(Predicate predicate, Duration timeout = kTestTimeout) {
  const TimePoint deadline = BootClock::now() + timeout;
  while (!predicate()) {
    if (BootClock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds{2});
  }
  return true;
}

}  // namespace rangefs

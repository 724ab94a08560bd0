#pragma once

// How long a lock request that could be granted waits behind a conflicting waiter that cannot.
//
// Without that wait, overlapping shared locks starve an exclusive one. Without a bound on it,
// programs deadlock that would not under POSIX, which grants the request at once.

#include <bit>
#include <cstdint>

#include "base/time.h"

namespace rangefs {

/// A waiter is starving after this long. Only then do owners that hold other locks yield to it.
inline constexpr Duration kStarvationThreshold = std::chrono::seconds{1};

/// `waiter_age` is how long the oldest conflicting waiter had waited when the request arrived.
/// Requests pass a waiter together, when it has waited for 1, 2, 4, ... seconds. If owners hold the
/// range for a time T, the waiter is therefore served within 3 T.
inline Duration get_yield_duration(Duration waiter_age) {
  const auto period_count = static_cast<uint64_t>(waiter_age / kStarvationThreshold);
  return static_cast<int64_t>(std::bit_ceil(period_count + 1)) * kStarvationThreshold - waiter_age;
}

}  // namespace rangefs

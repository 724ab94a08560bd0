#pragma once

// How long a lock request that could be granted waits behind a conflicting waiter that cannot.
//
// Without that wait, overlapping locks starve an exclusive one. Without a bound on it, programs
// deadlock that would not under POSIX, which grants the request at once, and one forgotten lock
// stalls every user of a file.

#include <optional>

#include "base/time.h"
#include "locks/lock_table.h"

namespace rangefs {

/// A waiter is starving after this long. Only then do owners that hold other locks yield to it.
inline constexpr Duration kStarvationThreshold = std::chrono::seconds{1};

/// Belongs to one waiter. `waiter` is its request, and `waiter_age` how long it has waited.
class YieldPolicy {
 public:
  /// Notes which lock blocks the waiter. Call it when the wait starts, and then at any time.
  void observe_blocker(const LockTable& locks, const HeldLock& waiter, Duration waiter_age);

  /// How much longer `request`, which arrived `request_age` ago, yields. The result is zero if it
  /// may pass, and is otherwise when to ask again.
  ///
  /// Requests pass together, when the waiter has waited for 1, 2, 4, ... seconds. If owners hold
  /// its range for a time T, it is therefore served within 3 T. The interval stops growing at 2 s
  /// for bytes that no other owner holds, and at 32 s for a reader that joins other readers. Nobody
  /// yields while one lock has blocked the waiter for that long.
  Duration get_remaining_yield(const LockTable& locks, const HeldLock& waiter, Duration waiter_age,
                               const HeldLock& request, Duration request_age);

 private:
  std::optional<HeldLock> blocker_;
  Duration blocker_start_age_{};
};

}  // namespace rangefs

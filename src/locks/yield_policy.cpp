#include "locks/yield_policy.h"

#include <algorithm>
#include <bit>

namespace rangefs {
namespace {

constexpr Duration kMaxFreeRangeYield = 2 * kStarvationThreshold;
constexpr Duration kMaxSharedRangeYield = 32 * kStarvationThreshold;

/// The waiter's age at which a request passes that arrived at `arrival_age`.
Duration get_passing_age(Duration arrival_age, Duration max_yield) {
  if (arrival_age >= max_yield) return (arrival_age / max_yield + 1) * max_yield;
  const auto period_count = static_cast<uint64_t>(arrival_age / kStarvationThreshold);
  return static_cast<int64_t>(std::bit_ceil(period_count + 1)) * kStarvationThreshold;
}

}  // namespace

void YieldPolicy::observe_blocker(const LockTable& locks, const HeldLock& waiter,
                                  Duration waiter_age) {
  if (blocker_) {
    const auto held = locks.find_first_lock(blocker_->owner, blocker_->range.clip_to(waiter.range));
    if (held && held->conflicts_with(waiter)) return;
  }
  blocker_ = locks.find_conflict(waiter);
  blocker_start_age_ = waiter_age;
}

Duration YieldPolicy::get_remaining_yield(const LockTable& locks, const HeldLock& waiter,
                                          Duration waiter_age, const HeldLock& request,
                                          Duration request_age) {
  if (waiter_age < kStarvationThreshold) return kStarvationThreshold - waiter_age;
  observe_blocker(locks, waiter, waiter_age);
  const Duration max_yield =
      locks.find_conflict({request.owner, request.range, LockKind::kExclusive})
          ? kMaxSharedRangeYield
          : kMaxFreeRangeYield;
  const Duration arrival_age = std::max(waiter_age - request_age, Duration{});
  const Duration end_age =
      std::min(get_passing_age(arrival_age, max_yield), blocker_start_age_ + max_yield);
  return std::max(end_age - waiter_age, Duration{});
}

}  // namespace rangefs

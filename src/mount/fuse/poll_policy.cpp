#include "mount/fuse/poll_policy.h"

#include <algorithm>
#include <utility>

namespace rangefs::mount {
namespace {

using namespace std::chrono_literals;

/// A longer yield has given a busy thread its time slice. A thread that sleeps gets the CPU back
/// sooner.
constexpr Duration kMaxYieldDuration = 500us;
constexpr Duration kMinHoldoff = 20ms;
constexpr Duration kMaxHoldoff = 1s;

}  // namespace

bool PollPolicy::end_poll(TimePoint now) {
  const TimePoint start_time = std::exchange(poll_time_, TimePoint{});
  if (start_time == TimePoint{}) return false;
  if (now > start_time + kMaxYieldDuration) {
    const bool is_repeated = now < resume_time_ + kMinHoldoff;
    preemption_holdoff_ =
        is_repeated ? std::clamp(4 * preemption_holdoff_, kMinHoldoff, kMaxHoldoff) : kMinHoldoff;
    resume_time_ = now + preemption_holdoff_;
  }
  return true;
}

bool PollPolicy::should_poll(TimePoint now, TimePoint deadline) {
  if (end_poll(now) && now >= deadline && (score_ -= kMissPenalty) <= 0) {
    resume_time_ = std::max(resume_time_, now + kMinHoldoff);
    score_ = kMissPenalty;
  }
  if (now >= deadline || now < resume_time_) return false;
  poll_time_ = now;
  return true;
}

void PollPolicy::record_work(TimePoint now) {
  if (end_poll(now)) score_ = std::min(score_ + 1, kMaxScore);
}

}  // namespace rangefs::mount

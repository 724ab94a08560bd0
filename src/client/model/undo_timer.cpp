#include "client/model/undo_timer.h"

namespace rangefs::client {
namespace {

constexpr Duration kMaxSilence = std::chrono::milliseconds{500};
constexpr Duration kMaxUndoDuration = std::chrono::seconds{2};

}  // namespace

void UndoTimer::start(CoreState& core, std::function<void()> on_expiry, TimePoint earliest_time) {
  if (timer_ != TimerQueue::Key{} || earliest_time == TimePoint::max()) return;
  const bool is_reachable = core.session.is_ready() && core.session.is_lease_valid();
  const TimePoint check_time =
      std::max(earliest_time, is_reachable ? core.now + kMaxSilence : core.now);
  if (check_time <= core.now) return on_expiry();
  schedule_check(core, check_time, core.now + kMaxUndoDuration, std::move(on_expiry));
}

void UndoTimer::schedule_check(CoreState& core, TimePoint check_time, TimePoint final_time,
                               std::function<void()> on_expiry) {
  timer_ = core.timers.add_timer(
      check_time, [this, &core, final_time, on_expiry = std::move(on_expiry)] {
        const TimePoint next_time =
            std::min(final_time, core.session.get_last_receive_time() + kMaxSilence);
        if (next_time <= core.now) return on_expiry();
        schedule_check(core, next_time, final_time, on_expiry);
      });
}

}  // namespace rangefs::client

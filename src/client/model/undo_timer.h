#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// A call that fails reports its error only when the server has confirmed that nothing of it is
/// left. This timer bounds that wait, so that the call's timeout also covers an outage.
class UndoTimer {
 public:
  /// Calls `on_expiry` once the server has been silent for 0.5 s, after 2 s at most, or at once if
  /// the server is known to be unreachable; but never before `earliest_time`. Does nothing if the
  /// timer is running. `on_expiry` must keep this object alive.
  void start(CoreState& core, std::function<void()> on_expiry, TimePoint earliest_time = {});
  void stop(CoreState& core) { core.timers.cancel_timer(timer_); }

 private:
  void schedule_check(CoreState& core, TimePoint check_time, TimePoint final_time,
                      std::function<void()> on_expiry);

  TimerQueue::Key timer_;
};

}  // namespace rangefs::client

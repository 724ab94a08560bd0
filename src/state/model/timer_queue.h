#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "base/spinning_lock.h"
#include "base/time.h"

namespace rangefs {

struct EventContext;

/// Time since the server instance started, without its stalls. Advances only with ticks.
using LeaseTime = Duration;
inline constexpr LeaseTime kNever = LeaseTime::max();
/// How often lease time advances.
inline constexpr Duration kTickInterval = std::chrono::milliseconds{10};
/// The part of a gap between ticks above this is a server stall, and consumes no lease.
inline constexpr Duration kMaxTickGap = std::chrono::milliseconds{100};

/// One-shot timers. There is no call to cancel one: an action checks whether it is still needed.
/// Thread-safe, but calls of `take_due_actions` must not overlap.
///
/// A request only appends its timer to a list. The next tick sorts those whose subject still
/// exists.
class TimerQueue {
 public:
  using Action = std::function<void(EventContext&)>;

  void add_timer(LeaseTime deadline, Action action) { push_timer(deadline, {std::move(action)}); }

  /// Runs `action(context, subject)` unless `subject` has been destroyed. The timers of destroyed
  /// subjects are discarded as the queue grows, so short-lived subjects do not accumulate.
  template <typename Subject>
  void add_timer(LeaseTime deadline, const std::shared_ptr<Subject>& subject, auto action) {
    push_timer(deadline, {[weak = std::weak_ptr{subject}, action](EventContext& context) {
                            if (const auto alive = weak.lock()) action(context, alive);
                          },
                          subject});
  }

  /// Removes due timers in order. The batch is a fraction of the queue, so that a burst of timers
  /// is spread over several ticks and delays no request for long.
  std::vector<Action> take_due_actions(LeaseTime now);

 private:
  /// The deadline, and the order of addition.
  using Key = std::pair<LeaseTime, uint64_t>;
  struct Timer {
    Action action;
    std::optional<std::weak_ptr<void>> subject;

    [[nodiscard]] bool is_obsolete() const { return subject && subject->expired(); }
  };

  void push_timer(LeaseTime deadline, Timer timer);
  void sort_new_timers();
  void purge_next_timers();

  alignas(64) SpinningMutex mutex_;
  std::vector<std::pair<LeaseTime, Timer>> new_timers_;  ///< Guarded by `mutex_`.

  alignas(64) absl::btree_map<Key, Timer> timers_;
  uint64_t next_serial_ = 0;
  Key next_purge_key_;
};

}  // namespace rangefs

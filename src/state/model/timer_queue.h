#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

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
/// Thread-safe.
class TimerQueue {
 public:
  using Action = std::function<void(EventContext&)>;

  void add_timer(LeaseTime deadline, Action action) { push_timer(deadline, std::move(action), {}); }

  /// Runs `action(context, subject)` unless `subject` has been destroyed. The timers of destroyed
  /// subjects are discarded as the queue grows, so short-lived subjects do not accumulate.
  template <typename Subject>
  void add_timer(LeaseTime deadline, const std::shared_ptr<Subject>& subject, auto action) {
    push_timer(
        deadline,
        [weak = std::weak_ptr{subject}, action](EventContext& context) {
          if (const auto alive = weak.lock()) action(context, alive);
        },
        subject);
  }

  /// Removes due timers in order. The batch is a fraction of the queue, so that a burst of timers
  /// is spread over several ticks and delays no request for long.
  std::vector<Action> take_due_actions(LeaseTime now) {
    const std::scoped_lock lock{mutex_};
    const size_t max_count = 512 + timers_.size() / 32;
    std::vector<Action> actions;
    auto timer = timers_.begin();
    for (; timer != timers_.end() && timer->first.first <= now && actions.size() < max_count;
         ++timer) {
      actions.push_back(std::move(timer->second.action));
    }
    timers_.erase(timers_.begin(), timer);
    return actions;
  }

 private:
  /// The deadline, and the order of addition.
  using Key = std::pair<LeaseTime, uint64_t>;
  struct Timer {
    Action action;
    std::optional<std::weak_ptr<void>> subject;
  };

  /// Each addition of a timer with a subject examines this many others, so that no caller has to
  /// scan the whole queue under the mutex.
  static constexpr size_t kPurgeStepCount = 3;

  void push_timer(LeaseTime deadline, Action action, std::optional<std::weak_ptr<void>> subject) {
    const std::scoped_lock lock{mutex_};
    if (subject) purge_next_timers();
    timers_.emplace(Key{deadline, next_serial_++}, Timer{std::move(action), std::move(subject)});
  }

  void purge_next_timers() {
    auto timer = timers_.lower_bound(next_purge_key_);
    for (size_t step = 0; step < kPurgeStepCount && timer != timers_.end(); ++step) {
      const auto& subject = timer->second.subject;
      timer = subject && subject->expired() ? timers_.erase(timer) : std::next(timer);
    }
    next_purge_key_ = timer == timers_.end() ? Key{} : timer->first;
  }

  std::mutex mutex_;
  absl::btree_map<Key, Timer> timers_;
  uint64_t next_serial_ = 0;
  Key next_purge_key_;
};

}  // namespace rangefs

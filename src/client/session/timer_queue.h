#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <utility>

#include "base/time.h"

namespace rangefs::client {

/// One-shot timers, run in order of deadline and then of creation. Not thread-safe.
class TimerQueue {
 public:
  /// The default value identifies no timer.
  using Key = std::pair<TimePoint, uint64_t>;

  Key add_timer(TimePoint deadline, std::function<void()> action) {
    const Key key{deadline, ++timer_serial_};
    timers_.emplace(key, std::move(action));
    return key;
  }

  /// Does nothing if the timer has run. Resets `key`.
  void cancel_timer(Key& key) {
    if (key.second != 0) timers_.erase(std::exchange(key, Key{}));
  }

  void run_expired_timers(TimePoint now) {
    while (get_next_deadline() <= now) {
      const std::function<void()> action = std::move(timers_.begin()->second);
      timers_.erase(timers_.begin());
      action();
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return timers_.empty() ? TimePoint::max() : timers_.begin()->first.first;
  }

 private:
  absl::btree_map<Key, std::function<void()>> timers_;
  uint64_t timer_serial_ = 0;
};

}  // namespace rangefs::client

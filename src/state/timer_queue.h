#pragma once

#include <algorithm>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.h"

namespace rangefs {

struct EventContext;

/// Time since the server instance started, without its stalls. Advances only with ticks.
using LeaseTime = Duration;
inline constexpr LeaseTime kNever = LeaseTime::max();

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
    const size_t max_count = 512 + heap_.size() / 32;
    std::vector<Action> actions;
    while (!heap_.empty() && heap_.front().deadline <= now && actions.size() < max_count) {
      std::pop_heap(heap_.begin(), heap_.end(), is_later);
      actions.push_back(std::move(heap_.back().action));
      heap_.pop_back();
    }
    return actions;
  }

 private:
  static constexpr size_t kMinPurgeSize = 4096;

  struct Timer {
    LeaseTime deadline;
    uint64_t serial;
    Action action;
    std::optional<std::weak_ptr<void>> subject;
  };
  static bool is_later(const Timer& left, const Timer& right) {
    return std::tie(left.deadline, left.serial) > std::tie(right.deadline, right.serial);
  }

  void push_timer(LeaseTime deadline, Action action, std::optional<std::weak_ptr<void>> subject) {
    const std::scoped_lock lock{mutex_};
    if (heap_.size() >= purge_size_) {
      std::erase_if(heap_,
                    [](const Timer& timer) { return timer.subject && timer.subject->expired(); });
      std::make_heap(heap_.begin(), heap_.end(), is_later);
      purge_size_ = std::max(kMinPurgeSize, 2 * heap_.size());
    }
    heap_.push_back({deadline, next_serial_++, std::move(action), std::move(subject)});
    std::push_heap(heap_.begin(), heap_.end(), is_later);
  }

  std::mutex mutex_;
  std::vector<Timer> heap_;
  uint64_t next_serial_ = 0;
  size_t purge_size_ = kMinPurgeSize;
};

}  // namespace rangefs

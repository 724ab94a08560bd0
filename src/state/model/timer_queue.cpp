#include "state/model/timer_queue.h"

namespace rangefs {
namespace {

/// Each insertion of a timer with a subject examines this many others, so that no tick has to scan
/// the whole queue.
constexpr size_t kPurgeStepCount = 3;

}  // namespace

void TimerQueue::push_timer(LeaseTime deadline, Timer timer) {
  const std::scoped_lock lock{mutex_};
  new_timers_.emplace_back(deadline, std::move(timer));
}

std::vector<TimerQueue::Action> TimerQueue::take_due_actions(LeaseTime now) {
  sort_new_timers();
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

void TimerQueue::sort_new_timers() {
  std::unique_lock lock{mutex_};
  auto new_timers = std::exchange(new_timers_, {});
  lock.unlock();
  for (auto& [deadline, timer] : new_timers) {
    if (timer.is_obsolete()) continue;
    if (timer.subject) purge_next_timers();
    timers_.emplace(Key{deadline, next_serial_++}, std::move(timer));
  }
}

void TimerQueue::purge_next_timers() {
  auto timer = timers_.lower_bound(next_purge_key_);
  for (size_t step = 0; step < kPurgeStepCount && timer != timers_.end(); ++step) {
    timer = timer->second.is_obsolete() ? timers_.erase(timer) : std::next(timer);
  }
  next_purge_key_ = timer == timers_.end() ? Key{} : timer->first;
}

}  // namespace rangefs

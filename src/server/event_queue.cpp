#include "server/event_queue.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <span>

namespace rangefs {
namespace {

/// Another loop is woken for each multiple of this many queued jobs.
constexpr size_t kJobsPerWakeUp = 2;
constexpr std::chrono::microseconds kStandbyInterval{300};
/// After so many intervals without a job, the standby stops its timer until the next job.
constexpr int kMaxIdleIntervalCount = 30;
constexpr size_t kMaxEventCount = 64;

/// The mutex is held for a shorter time than a sleep on it would take.
void lock_with_spinning(std::unique_lock<std::mutex>& lock) {
  constexpr int kMaxAttemptCount = 200;
  for (int count = 0; count < kMaxAttemptCount; ++count) {
    if (lock.try_lock()) return;
  }
  lock.lock();
}

}  // namespace

NetResult<std::unique_ptr<EventQueue>> EventQueue::create() {
  UniqueFd epoll(epoll_create1(EPOLL_CLOEXEC));
  UniqueFd wakeup(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  // Each write is an edge, so the counter is never read.
  epoll_event event{.events = EPOLLIN | EPOLLET};
  if (!epoll || !wakeup || epoll_ctl(epoll.get(), EPOLL_CTL_ADD, wakeup.get(), &event) != 0) {
    return make_system_error(errno, "cannot create an event loop");
  }
  return std::unique_ptr<EventQueue>(new EventQueue(std::move(epoll), std::move(wakeup)));
}

bool EventQueue::watch_socket(int operation, int socket, uint32_t events, ConnectionSlot& slot) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = &slot}};
  return epoll_ctl(epoll_.get(), operation, socket, &event) == 0;
}

void EventQueue::push_job(ConnectionJob job) {
  Lock lock(mutex_, std::defer_lock);
  lock_with_spinning(lock);
  jobs_.push_back(std::move(job));
  // A loop that works takes the job next, and wakes others if there is a backlog.
  if (working_count_ > 0 || !std::exchange(is_poller_waiting_, false)) return;
  lock.unlock();
  eventfd_write(wakeup_.get(), 1);
}

EventQueue::Loop& EventQueue::add_loop() {
  const Lock lock(mutex_);
  ++working_count_;
  return loops_.emplace_back();
}

std::optional<ConnectionJob> EventQueue::take_job(Loop& loop) {
  Lock lock(mutex_, std::defer_lock);
  lock_with_spinning(lock);
  // Refills the queue before the other loops find it empty and sleep.
  if (!has_poller_ && !is_stopped_ && !jobs_.empty() && jobs_.size() < working_count_) {
    has_poller_ = true;
    poll_sockets(lock, false);
    has_poller_ = false;
  }
  while (jobs_.empty()) {
    if (is_stopped_) return {};
    --working_count_;
    if (has_poller_) {
      sleep_until_needed(lock, loop);
    } else {
      has_poller_ = true;
      poll_sockets(lock, true);
      has_poller_ = false;
    }
    ++working_count_;
  }
  ConnectionJob job = std::move(jobs_.front());
  jobs_.pop_front();
  ++taken_job_count_;
  if (std::exchange(is_standby_suspended_, false)) sleepers_.front()->condition.notify_one();
  Loop* const helper = choose_loop_to_wake();
  lock.unlock();
  if (helper != nullptr) helper->condition.notify_one();
  return job;
}

void EventQueue::poll_sockets(Lock& lock, bool may_wait) {
  if (may_wait) is_poller_waiting_ = true;
  lock.unlock();
  std::array<epoll_event, kMaxEventCount> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), may_wait ? -1 : 0);
  lock_with_spinning(lock);
  if (may_wait) is_poller_waiting_ = false;
  for (const epoll_event& event : std::span{events}.first(std::max(count, 0))) {
    if (event.data.ptr != nullptr) {
      jobs_.push_back(
          {.slot = static_cast<ConnectionSlot*>(event.data.ptr), .events = event.events});
    } else if (!may_wait) {
      // The standby has taken this wake-up from the poller, which needs another for the next job.
      is_poller_waiting_ = true;
    }
  }
}

EventQueue::Loop* EventQueue::choose_loop_to_wake() {
  if (sleepers_.empty() || jobs_.size() < kJobsPerWakeUp * (waking_count_ + 1)) return nullptr;
  Loop* const loop = sleepers_.back();
  sleepers_.pop_back();
  loop->is_woken = true;
  ++waking_count_;
  return loop;
}

void EventQueue::sleep_until_needed(Lock& lock, Loop& sleeper) {
  sleepers_.push_back(&sleeper);
  while (!sleeper.is_woken && !is_stopped_) {
    if (sleepers_.front() != &sleeper || is_standby_suspended_) {
      sleeper.condition.wait(lock);
    } else if (!watch_progress(lock, sleeper)) {
      break;
    }
  }
  if (std::exchange(sleeper.is_woken, false)) {
    --waking_count_;
    return;
  }
  std::erase(sleepers_, &sleeper);
  is_standby_suspended_ = false;
  if (!sleepers_.empty()) sleepers_.front()->condition.notify_one();
}

/// Returns false if the standby must work.
bool EventQueue::watch_progress(Lock& lock, Loop& sleeper) {
  for (int idle_count = 0; idle_count < kMaxIdleIntervalCount;) {
    const uint64_t previous_count = taken_job_count_;
    sleeper.condition.wait_for(lock, kStandbyInterval);
    if (sleeper.is_woken || is_stopped_) return true;
    idle_count = taken_job_count_ == previous_count ? idle_count + 1 : 0;
    if (idle_count == 0) continue;
    // The poller may be the loop that has lost its CPU.
    if (has_poller_) poll_sockets(lock, false);
    if (sleeper.is_woken) return true;
    if (!has_poller_ || !jobs_.empty()) return false;
  }
  is_standby_suspended_ = working_count_ == 0;
  return true;
}

void EventQueue::stop() {
  const Lock lock(mutex_);
  is_stopped_ = true;
  for (Loop* sleeper : sleepers_) sleeper->condition.notify_one();
  // Level-triggered, so that the standby cannot take the event from the poller.
  epoll_event event{.events = EPOLLIN};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, wakeup_.get(), &event);
  eventfd_write(wakeup_.get(), 1);
}

}  // namespace rangefs

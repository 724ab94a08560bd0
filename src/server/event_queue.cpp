#include "server/event_queue.h"

#include <sched.h>
#include <sys/eventfd.h>

#include <algorithm>

#include "base/time.h"

namespace rangefs {
namespace {

int get_switch(const char* name, int value) { return getenv(name) ? atoi(getenv(name)) : value; }
/// A wake-up costs about as much as a job, so one loop takes fewer jobs than this by itself.
const size_t kMinSharedJobCount = get_switch("RANGEFS_SHARED_JOBS", 3);
const std::chrono::microseconds kPollDuration{get_switch("RANGEFS_POLL_US", 0)};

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

bool EventQueue::watch_socket(int operation, int socket, uint32_t events, void* target) {
  epoll_event event{.events = events | EPOLLET, .data = {.ptr = target}};
  return epoll_ctl(epoll_.get(), operation, socket, &event) == 0;
}

void EventQueue::push_job(ConnectionJob job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const size_t job_count = ++job_count_;
  lock.unlock();
  if (awake_count_ == 0 || job_count == kMinSharedJobCount + 1) wake_loop();
}

std::optional<ConnectionJob> EventQueue::pop_job() {
  if (job_count_ == 0) return {};
  std::unique_lock lock(mutex_);
  if (jobs_.empty()) return {};
  ConnectionJob job = std::move(jobs_.front());
  jobs_.pop_front();
  const size_t job_count = --job_count_;
  lock.unlock();
  if (job_count >= kMinSharedJobCount && waiting_count_ > 0) wake_loop();
  return job;
}

void EventQueue::wake_loop() {
  if (!is_wakeup_pending_ && !is_wakeup_pending_.exchange(true)) eventfd_write(wakeup_.get(), 1);
}

std::span<const epoll_event> EventQueue::wait_for_events(std::span<epoll_event> buffer) {
  int count = 0;
  if (kPollDuration.count() > 0) {
    for (const TimePoint end = BootClock::now() + kPollDuration;
         awake_count_ == 1 && job_count_ == 0 && BootClock::now() < end &&
         (count = epoll_wait(epoll_.get(), buffer.data(), buffer.size(), 0)) == 0;) {
      sched_yield();
    }
  }
  if (count <= 0) {
    // Either `push_job` sees that no loop is awake, or this loop sees the job.
    --awake_count_;
    ++waiting_count_;
    count = epoll_wait(epoll_.get(), buffer.data(), buffer.size(), job_count_ > 0 ? 0 : -1);
    --waiting_count_;
    ++awake_count_;
  }
  const auto events = buffer.first(std::max(count, 0));
  const auto wakeups =
      std::ranges::remove_if(events, [](epoll_event event) { return event.data.ptr == nullptr; });
  if (!wakeups.empty()) is_wakeup_pending_ = false;
  return events.first(events.size() - wakeups.size());
}

void EventQueue::stop_waiting() {
  epoll_event level_triggered{.events = EPOLLIN};
  epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, wakeup_.get(), &level_triggered);
  eventfd_write(wakeup_.get(), 1);
}

}  // namespace rangefs

#include "server/event_loop.h"

#include "base/scheduling.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Other loops serve the connections of one that has made no progress for this long.
constexpr auto kStallTimeout = 300us;
constexpr auto kTimeoutCheckInterval = 250ms;

}  // namespace

void EventLoop::start(Group loops, size_t index) {
  thread_ = std::thread(&EventLoop::run_loop, this, loops, index);
}

void EventLoop::stop() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  connections_->wake_up();
  thread_.join();
}

void EventLoop::run_loop(Group loops, size_t index) {
  pthread_setname_np(pthread_self(), "rangefs-loop");
  // Otherwise the scheduler often wakes a loop behind a running one, for a whole time slice.
  restrict_to_cpu_share(index, loops.size());
  TimePoint next_check_time;
  bool has_served_other_loop = false;
  // The last loop is reserved for the mount, which would wait while it served an overloaded one.
  const bool serves_others = index + 1 < loops.size();
  InputBuffers buffers;
  for (size_t other_index = index + 1; !is_stopping_; ++other_index) {
    connections_->wait_for_input(has_served_other_loop ? 0ms : kTimeoutCheckInterval, buffers);
    progress_time_.store(BootClock::now(), std::memory_order_relaxed);
    connections_->write_queued_output();

    const TimePoint now = BootClock::now();
    progress_time_.store(now, std::memory_order_relaxed);
    has_served_other_loop =
        serves_others && loops[other_index % loops.size()]->serve_if_stalled(now, buffers);

    if (now >= next_check_time) {
      connections_->check_timeouts(now);
      next_check_time = now + kTimeoutCheckInterval;
    }
  }
}

bool EventLoop::serve_if_stalled(TimePoint now, InputBuffers& buffers) {
  if (now - progress_time_.load(std::memory_order_relaxed) < kStallTimeout) return false;
  const bool has_read = connections_->handle_ready_input(buffers);
  if (connections_->write_queued_output() || has_read) return true;
  progress_time_.store(now, std::memory_order_relaxed);
  return false;
}

}  // namespace rangefs

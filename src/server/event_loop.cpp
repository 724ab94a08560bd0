#include "server/event_loop.h"

#include "base/scheduling.h"
#include "base/thread_start.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Other loops serve the connections of one that has made no progress for this long.
constexpr auto kStallTimeout = 1ms;
constexpr auto kBlockedTimeout = 500ms;
/// Writes between two polls for input. Under overload the backlog is therefore in the write queue,
/// where a connection's messages merge into one write.
constexpr size_t kWriteBatchSize = 4;
/// An older write precedes all further input, so that expensive requests cannot starve replies.
constexpr auto kMaxWriteDelay = 8ms;

}  // namespace

bool EventLoop::start(Group loops, size_t index) {
  thread_ = try_start_thread(&EventLoop::run_loop, this, loops, index);
  return thread_.joinable();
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
  request_event_loop_scheduling();
  connections_->bind_to_thread();
  // The last loop is reserved for the mount, which would wait while it served an overloaded one.
  const bool is_reserved = index + 1 == loops.size();
  bool has_served_other_loop = false;
  InputBuffers buffers;
  while (!is_stopping_) {
    if (has_served_other_loop) {
      connections_->handle_ready_input(buffers);
    } else {
      connections_->wait_for_input(buffers);
    }
    const TimePoint input_end_time = BootClock::now();
    progress_time_.store(input_end_time, std::memory_order_relaxed);
    connections_->run_queued_jobs(kWriteBatchSize, input_end_time - kMaxWriteDelay);
    connections_->answer_next_hello(buffers);

    const TimePoint now = BootClock::now();
    progress_time_.store(now, std::memory_order_relaxed);
    iteration_end_time_.store(now, std::memory_order_relaxed);
    has_served_other_loop =
        (!is_reserved && loops[other_index_++ % loops.size()]->serve_if_stalled(now, buffers)) ||
        (connections_->can_work_soon() && write_for_other_loop(loops));
  }
}

/// One write at a time, so that this loop's next request waits for no more than that.
bool EventLoop::write_for_other_loop(Group loops) {
  for (size_t count = 0; count < loops.size(); ++count) {
    if (loops[backlog_index_++ % loops.size()]->connections_->write_from_backlog()) return true;
  }
  return false;
}

bool EventLoop::is_stalled(TimePoint now) const {
  return now - progress_time_.load(std::memory_order_relaxed) >= kStallTimeout;
}

bool EventLoop::is_blocked(TimePoint now) const {
  return !connections_->is_waiting() &&
         now - iteration_end_time_.load(std::memory_order_relaxed) >= kBlockedTimeout;
}

void EventLoop::request_takeover(size_t stalled_index) {
  other_index_ = stalled_index;
  connections_->wake_up();
}

bool EventLoop::serve_if_stalled(TimePoint now, InputBuffers& buffers) {
  if (!is_stalled(now)) return false;
  const bool has_read = connections_->handle_ready_input(buffers);
  const bool has_run_jobs = connections_->run_queued_jobs();
  if (connections_->answer_next_hello(buffers) || has_run_jobs || has_read) return true;
  progress_time_.store(now, std::memory_order_relaxed);
  return false;
}

}  // namespace rangefs

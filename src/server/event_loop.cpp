#include "server/event_loop.h"

#include "base/scheduling.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Writes per iteration. They bound how long a new request stays unread.
constexpr size_t kInteractiveBatchSize = 4;
constexpr size_t kBulkBatchSize = 4;
constexpr auto kTimeoutCheckInterval = 250ms;
/// For this long after sending a callback, a loop pauses its bulk writes for a multiple of the time
/// that they take. A recall storm then finds idle CPUs. See journal/storm-latency.md.
constexpr auto kPacingDuration = 3ms;
constexpr int kBulkPauseFactor = 4;
constexpr auto kMaxBulkPause = 1ms;

thread_local TimePoint last_callback_time;

bool write_priority_output(ConnectionSet& connections) {
  const size_t urgent_count =
      connections.write_from_queue(WritePriority::kUrgent, connections.get_priority_write_count());
  return urgent_count + connections.write_from_queue(WritePriority::kInteractive,
                                                     TUNABLE(BATCH, kInteractiveBatchSize)) >
         0;
}

}  // namespace

void EventLoop::start(std::span<const std::unique_ptr<EventLoop>> loops, size_t index) {
  thread_ = std::thread(&EventLoop::run_loop, this, loops, index);
}

void EventLoop::stop() {
  if (!thread_.joinable()) return;
  is_stopping_ = true;
  connections_->wake_up();
  thread_.join();
}

void EventLoop::record_callback() { last_callback_time = BootClock::now(); }

void EventLoop::run_loop(std::span<const std::unique_ptr<EventLoop>> loops, size_t index) {
  pthread_setname_np(pthread_self(), "rangefs-loop");
  // Otherwise the scheduler often wakes a loop behind a running one, for a whole time slice.
  if (TUNABLE(PIN, 1)) restrict_to_cpu_share(index, loops.size() - (TUNABLE(PIN, 1) == 2));
  if (TUNABLE(SLICE, 0) == 2 || (TUNABLE(SLICE, 0) && index + 1 == loops.size()))
    request_short_time_slice();
  TimePoint next_check_time;
  size_t other_index = index;
  bool has_helped = false;
  while (!is_stopping_) {
    connections_->wait_for_input(has_helped ? 0ms : kTimeoutCheckInterval,
                                 BootClock::now() < next_bulk_time_ ? kMaxBulkPause : 0ms);
    progress_time_.store(BootClock::now(), std::memory_order_relaxed);
    write_bulk_output(write_priority_output(*connections_));
    const TimePoint now = BootClock::now();
    progress_time_.store(now, std::memory_order_relaxed);
    const size_t backlog = connections_->get_write_count();
    const bool needs_help =
        backlog >= size_t(TUNABLE(STEAL, 8)) && now >= last_callback_time + 10 * kPacingDuration;
    needs_help_.store(needs_help, std::memory_order_relaxed);
    other_index = (other_index + 1) % loops.size();
    if (needs_help) loops[other_index]->connections_->wake_if_waiting();
    has_helped = other_index != index && loops[other_index]->serve_if_stalled(now);
    for (size_t count = backlog == 0 ? loops.size() : 0; count > 0 && !has_helped; --count) {
      has_helped = loops[(other_index + count) % loops.size()]->write_backlog();
    }
    if (now >= next_check_time) {
      connections_->check_timeouts(now);
      next_check_time = now + kTimeoutCheckInterval;
    }
  }
}

bool EventLoop::write_bulk_output(bool has_written_other_output) {
  if (!connections_->has_bulk_writes()) return false;
  const TimePoint start_time = BootClock::now();
  const bool has_backlog = TUNABLE(STRICT, 1) && connections_->get_priority_write_count() > 0;
  if (start_time < next_bulk_time_ + (has_backlog ? kMaxBulkPause : 0ms)) return false;
  connections_->write_from_queue(WritePriority::kBulk,
                                 has_written_other_output ? 1 : kBulkBatchSize);
  if (start_time < last_callback_time + kPacingDuration) {
    const TimePoint end_time = BootClock::now();
    next_bulk_time_ =
        end_time + std::min<Duration>(TUNABLE(PAUSE, kBulkPauseFactor) * (end_time - start_time),
                                      kMaxBulkPause);
  }
  return true;
}

bool EventLoop::write_backlog() {
  if (!needs_help_.load(std::memory_order_relaxed)) return false;
  return write_priority_output(*connections_) ||
         connections_->write_from_queue(WritePriority::kBulk, kBulkBatchSize) > 0;
}

bool EventLoop::serve_if_stalled(TimePoint now) {
  if (now - progress_time_.load(std::memory_order_relaxed) < options_.loop_stall_timeout)
    return false;
  const bool has_read = connections_->handle_ready_input();
  if (write_priority_output(*connections_) || has_read) return true;
  progress_time_.store(now, std::memory_order_relaxed);
  return false;
}

}  // namespace rangefs

#include "server/event_loop.h"

#include "base/scheduling.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Writes per iteration and priority. They bound how long a new request stays unread. The small
/// batch is for bulk writes, and for a backlog that other loops share.
constexpr size_t kLargeBatchSize = 16;
constexpr size_t kSmallBatchSize = 4;
/// From this many queued writes on, idle loops take some.
constexpr size_t kMinBacklogSize = 8;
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

BulkPacer& EventLoop::get_pacer() {
  thread_local BulkPacer pacer;
  return pacer;
}

void EventLoop::run_loop(Group loops, size_t index) {
  pthread_setname_np(pthread_self(), "rangefs-loop");
  // Otherwise the scheduler often wakes a loop behind a running one, for a whole time slice.
  restrict_to_cpu_share(index, loops.size());
  TimePoint next_check_time;
  bool has_served_other_loop = false;
  for (size_t other_index = index + 1; !is_stopping_; ++other_index) {
    connections_->wait_for_input(
        has_served_other_loop ? 0ms : kTimeoutCheckInterval,
        get_pacer().is_paused(BootClock::now()) ? BulkPacer::kMaxPause : 0ms);
    progress_time_.store(BootClock::now(), std::memory_order_relaxed);
    write_bulk_output(write_priority_output());

    const TimePoint now = BootClock::now();
    const size_t queued_count = connections_->get_write_count();
    // In a storm, the other CPUs are left to the store and the mount.
    const bool has_backlog =
        options_.shares_work && queued_count >= kMinBacklogSize && !get_pacer().is_in_storm(now);
    progress_time_.store(now, std::memory_order_relaxed);
    has_backlog_.store(has_backlog, std::memory_order_relaxed);

    EventLoop& other = *loops[other_index % loops.size()];
    if (has_backlog) other.connections_->wake_if_waiting();
    // In a storm, overloaded loops look stalled, and would take the reserved loop from the mount.
    const bool is_reserved = index + 1 == loops.size() && get_pacer().is_in_storm(now);
    has_served_other_loop = options_.shares_work && !is_reserved && other.serve_if_stalled(now);
    for (size_t step = 0; queued_count == 0 && !has_served_other_loop && step < loops.size();
         ++step) {
      has_served_other_loop = loops[(other_index + step) % loops.size()]->write_backlog();
    }

    if (now >= next_check_time) {
      connections_->check_timeouts(now);
      next_check_time = now + kTimeoutCheckInterval;
    }
  }
}

bool EventLoop::write_priority_output() {
  const size_t max_count =
      has_backlog_.load(std::memory_order_relaxed) ? kSmallBatchSize : kLargeBatchSize;
  size_t write_count = 0;
  for (const auto priority : {WritePriority::kUrgent, WritePriority::kInteractive}) {
    write_count += connections_->write_from_queue(priority, max_count);
  }
  return write_count > 0;
}

void EventLoop::write_bulk_output(bool has_written_other_output) {
  if (!connections_->has_bulk_writes()) return;
  const TimePoint start_time = BootClock::now();
  const size_t max_count =
      get_pacer().get_write_limit(start_time, has_written_other_output ? 1 : kSmallBatchSize,
                                  connections_->get_connection_count());
  if (max_count == 0) return;
  connections_->write_from_queue(WritePriority::kBulk, max_count);
  get_pacer().record_writes(start_time, BootClock::now());
}

bool EventLoop::serve_if_stalled(TimePoint now) {
  if (now - progress_time_.load(std::memory_order_relaxed) < kStallTimeout) return false;
  const bool has_read = connections_->handle_ready_input();
  if (write_priority_output() || has_read) return true;
  progress_time_.store(now, std::memory_order_relaxed);
  // One for each timeout keeps bulk clients from starving, and is below the paced rate.
  connections_->write_from_queue(WritePriority::kBulk, 1);
  return false;
}

bool EventLoop::write_backlog() {
  return has_backlog_.load(std::memory_order_relaxed) &&
         (write_priority_output() ||
          connections_->write_from_queue(WritePriority::kBulk, kSmallBatchSize) > 0);
}

}  // namespace rangefs

#include "server/event_loop.h"

#include "base/scheduling.h"
#include "base/switch.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Other loops serve the connections of one that has made no progress for this long.
const auto kStallTimeout = get_switch("RFS_STALL", 1000) * 1us;
/// A loop that hears from kMinBatchingConnectionCount connections in one kActivityPeriod polls
/// every kBatchInterval in the next.
constexpr auto kActivityPeriod = 5ms;
const size_t kMinBatchingConnectionCount = get_switch("RFS_ACTIVE", 32);
const auto kBatchInterval = get_switch("RFS_NAP", 250) * 1us;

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
  if (get_switch("RFS_PIN", 1)) restrict_to_cpu_share(index, loops.size());
  if (get_switch("RFS_SLICE", 0)) request_short_time_slice();
  connections_->bind_to_thread();
  TimePoint period_start;
  bool is_batching = false;
  bool has_served_other_loop = false;
  InputBuffers buffers;
  for (size_t other_index = index + 1; !is_stopping_; ++other_index) {
    const TimePoint start_time = is_batching ? BootClock::now() : TimePoint{};
    if (has_served_other_loop || is_batching) {
      connections_->handle_ready_input(buffers);
    } else {
      connections_->wait_for_input(buffers);
    }
    progress_time_.store(BootClock::now(), std::memory_order_relaxed);
    connections_->write_queued_output();

    const TimePoint now = BootClock::now();
    progress_time_.store(now, std::memory_order_relaxed);
    // The last loop is reserved for the mount, which would wait while it served an overloaded one.
    has_served_other_loop =
        (index + 1 < loops.size() || connections_->get_connection_count() == 0) &&
        loops[other_index % loops.size()]->serve_if_stalled(now, buffers);

    if (const Duration elapsed = now - period_start; elapsed >= kActivityPeriod) {
      is_batching =
          kBatchInterval > 0us && connections_->take_active_count() >=
                                      kMinBatchingConnectionCount * (elapsed / kActivityPeriod);
      period_start = now;
    }
    if (is_batching && !has_served_other_loop)
      std::this_thread::sleep_for(start_time + kBatchInterval - now);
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

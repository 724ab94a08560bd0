#include "server/event_loop.h"

#include "base/scheduling.h"
#include "base/switch.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Other loops serve the connections of one that has made no progress for this long.
constexpr auto kStallTimeout = 1ms;
const auto kBatchInterval = get_switch("NAP", 250) * 1us;

/// Decides whether a loop polls every kBatchInterval instead of waiting for each message, which
/// spares both the loop and its senders a wake-up for each. That pays when many connections send
/// now and then. It would only delay clients that each wait for a reply to send their next request.
class BatchingPolicy {
 public:
  [[nodiscard]] bool is_batching() const { return is_batching_ && kBatchInterval > 0us; }

  void update(ConnectionSet& connections, TimePoint now) {
    const size_t period_count = (now - period_start_) / kPeriod;
    if (period_count == 0) return;
    period_start_ = now;
    const auto [read_count, connection_count] = connections.take_activity();
    is_batching_ =
        connection_count >= kMinConnectionCount * period_count && read_count < 2 * connection_count;
  }

 private:
  static constexpr Duration kPeriod = 5ms;
  static constexpr size_t kMinConnectionCount = 32;

  TimePoint period_start_;
  bool is_batching_ = false;
};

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
  connections_->bind_to_thread();
  // The last loop is reserved for the mount, which would wait while it served an overloaded one.
  const bool is_reserved = index + 1 == loops.size();
  BatchingPolicy policy;
  bool has_served_other_loop = false;
  InputBuffers buffers;
  TimePoint next_poll_time;
  while (!is_stopping_) {
    if (has_served_other_loop) {
      connections_->handle_ready_input(buffers);
    } else if (policy.is_batching()) {
      std::this_thread::sleep_for(next_poll_time - BootClock::now());
      next_poll_time = BootClock::now() + kBatchInterval;
      connections_->handle_ready_input(buffers);
    } else {
      connections_->wait_for_input(buffers);
    }
    progress_time_.store(BootClock::now(), std::memory_order_relaxed);
    connections_->run_queued_jobs();

    const TimePoint now = BootClock::now();
    progress_time_.store(now, std::memory_order_relaxed);
    has_served_other_loop = (!is_reserved || connections_->is_unused()) &&
                            loops[other_index_++ % loops.size()]->serve_if_stalled(now, buffers);
    policy.update(*connections_, now);
  }
}

bool EventLoop::is_stalled(TimePoint now) const {
  return now - progress_time_.load(std::memory_order_relaxed) >= kStallTimeout;
}

void EventLoop::request_takeover(size_t stalled_index) {
  other_index_ = stalled_index;
  connections_->wake_up();
}

bool EventLoop::serve_if_stalled(TimePoint now, InputBuffers& buffers) {
  if (!is_stalled(now)) return false;
  const bool has_read = connections_->handle_ready_input(buffers);
  if (connections_->run_queued_jobs() || has_read) return true;
  progress_time_.store(now, std::memory_order_relaxed);
  return false;
}

}  // namespace rangefs

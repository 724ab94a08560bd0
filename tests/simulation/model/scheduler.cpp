#include "simulation/model/scheduler.h"

#include <algorithm>
#include <tuple>

namespace rangefs::simulation {
namespace {

constexpr uint64_t kMaxEventCount = 5'000'000;

constexpr auto kIsLater = [](const auto& first, const auto& second) {
  return std::tie(first.time, first.sequence) > std::tie(second.time, second.sequence);
};

}  // namespace

void Scheduler::schedule(Duration delay, Action action) {
  heap_.push_back({time_ + std::max(delay, Duration{}), ++event_count_, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end(), kIsLater);
}

bool Scheduler::run_until(Time deadline, const std::function<bool()>& is_done) {
  while (violation_.empty() && !is_done() && !heap_.empty() && heap_.front().time <= deadline) {
    std::pop_heap(heap_.begin(), heap_.end(), kIsLater);
    const Event event = std::move(heap_.back());
    heap_.pop_back();
    time_ = event.time;
    event.action();
    if (event_count_ > kMaxEventCount) {
      report_violation("liveness: livelock, with more than {} events", kMaxEventCount);
    }
  }
  return is_done();
}

Duration Scheduler::draw_duration(Duration minimum, Duration maximum) {
  return minimum + Duration{draw_index((maximum - minimum).count() + 1)};
}

Duration Scheduler::draw_skewed_duration(Duration maximum) {
  const Duration limit = maximum / (1 << draw_index(10));
  return draw_duration(limit / 2, limit);
}

void Scheduler::print_trace(const std::string& message) const {
  fmt::print("{:10.6f} {}\n", std::chrono::duration<double>{time_}.count(), message);
}

}  // namespace rangefs::simulation

#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>

#include "client/session/request.h"
#include "client/session/timer_queue.h"

namespace rangefs::client {

/// The requests that wait for a slot, or for the time of their next attempt. Not thread-safe.
class RequestQueue {
 public:
  explicit RequestQueue(TimerQueue& timers) : timers_(timers) {}

  void push_back(std::shared_ptr<Request> request);
  void push_front(std::shared_ptr<Request> request);
  /// Calls `push_back` at `time`.
  void delay_request(std::shared_ptr<Request> request, TimePoint time);
  void end_delays();
  /// Removes the first request of the first priority that `is_permitted`. Null if there is none.
  std::shared_ptr<Request> take_request(absl::FunctionRef<bool(Priority)> is_permitted);
  void erase_requests(Priority priority);
  /// Removes the requests that are not delayed and for which `is_taken` is true.
  std::vector<std::shared_ptr<Request>> take_requests(
      absl::FunctionRef<bool(const Request&)> is_taken);

  [[nodiscard]] bool is_empty() const { return ready_count_ == 0 && delayed_requests_.empty(); }
  void visit_requests(absl::FunctionRef<void(const std::shared_ptr<Request>&)> visit) const;
  [[nodiscard]] size_t count_requests(
      absl::FunctionRef<bool(const std::shared_ptr<Request>&)> is_counted) const;

 private:
  using Requests = std::deque<std::shared_ptr<Request>>;

  Requests& get_requests(Priority priority) {
    return ready_requests_[static_cast<size_t>(priority)];
  }

  TimerQueue& timers_;
  size_t ready_count_ = 0;
  std::array<Requests, 4> ready_requests_;                                // Indexed by Priority.
  absl::btree_map<uint64_t, std::shared_ptr<Request>> delayed_requests_;  // By `delay_serial_`.
  uint64_t delay_serial_ = 0;
};

}  // namespace rangefs::client

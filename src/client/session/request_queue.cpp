#include "client/session/request_queue.h"

namespace rangefs::client {

void RequestQueue::push_back(std::shared_ptr<Request> request) {
  Requests& requests = get_requests(request->priority);
  requests.push_back(std::move(request));
  ++ready_count_;
}

void RequestQueue::push_front(std::shared_ptr<Request> request) {
  Requests& requests = get_requests(request->priority);
  requests.push_front(std::move(request));
  ++ready_count_;
}

void RequestQueue::delay_request(std::shared_ptr<Request> request, TimePoint time) {
  delayed_requests_.emplace(++delay_serial_, std::move(request));
  timers_.add_timer(time, [this, serial = delay_serial_] {
    if (auto node = delayed_requests_.extract(serial)) push_back(std::move(node.mapped()));
  });
}

void RequestQueue::end_delays() {
  for (auto& [serial, request] : std::exchange(delayed_requests_, {}))
    push_back(std::move(request));
}

std::shared_ptr<Request> RequestQueue::take_request(
    absl::FunctionRef<bool(Priority)> is_permitted) {
  for (size_t index = 0; ready_count_ > 0 && index < ready_requests_.size(); ++index) {
    Requests& requests = ready_requests_[index];
    if (requests.empty() || !is_permitted(static_cast<Priority>(index))) continue;
    std::shared_ptr<Request> request = std::move(requests.front());
    requests.pop_front();
    --ready_count_;
    return request;
  }
  return nullptr;
}

void RequestQueue::erase_requests(Priority priority) {
  ready_count_ -= get_requests(priority).size();
  get_requests(priority).clear();
  absl::erase_if(delayed_requests_,
                 [&](const auto& entry) { return entry.second->priority == priority; });
}

std::vector<std::shared_ptr<Request>> RequestQueue::take_requests(
    absl::FunctionRef<bool(const Request&)> is_taken) {
  std::vector<std::shared_ptr<Request>> taken;
  for (Requests& requests : ready_requests_) {
    const auto tail = std::stable_partition(requests.begin(), requests.end(),
                                            [&](const auto& entry) { return !is_taken(*entry); });
    taken.insert(taken.end(), tail, requests.end());
    requests.erase(tail, requests.end());
  }
  ready_count_ -= taken.size();
  return taken;
}

void RequestQueue::visit_requests(
    absl::FunctionRef<void(const std::shared_ptr<Request>&)> visit) const {
  for (const Requests& requests : ready_requests_) std::ranges::for_each(requests, visit);
  for (const auto& [serial, request] : delayed_requests_) visit(request);
}

size_t RequestQueue::count_requests(
    absl::FunctionRef<bool(const std::shared_ptr<Request>&)> is_counted) const {
  size_t count = 0;
  visit_requests([&](const auto& request) { count += is_counted(request) ? 1 : 0; });
  return count;
}

}  // namespace rangefs::client

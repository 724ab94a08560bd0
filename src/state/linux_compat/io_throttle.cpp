#include "state/linux_compat/io_throttle.h"

namespace rangefs {
namespace {

constexpr Duration kThrottleStep = std::chrono::seconds{1};
/// The delayed requests then proceed, because something else keeps the queue full.
constexpr Duration kMaxThrottleDuration = std::chrono::seconds{10};
constexpr size_t kMaxDelayedCount = 4096;

bool is_active(const IoThrottle& throttle, LeaseTime now) {
  return throttle.start_time != kNever && now < throttle.start_time + kMaxThrottleDuration;
}

}  // namespace

void record_queue_check(const Compound& compound, bool is_empty) {
  IoThrottle& throttle = compound.get_client().kernel.io_throttle;
  const LeaseTime now = compound.get_server().get_lease_time();
  if (is_empty || !is_active(throttle, now)) throttle = {.start_time = is_empty ? kNever : now};
}

bool must_throttle_request(const Compound& compound, uint64_t key) {
  IoThrottle& throttle = compound.get_client().kernel.io_throttle;
  const LeaseTime now = compound.get_server().get_lease_time();
  if (!is_active(throttle, now)) return false;
  auto& requests = throttle.delayed_requests;
  if (requests.contains(key)) return true;
  const FileId file_id = compound.current.file_id;
  if (requests.size() >= kMaxDelayedCount ||
      std::ranges::count(requests, file_id, [](const auto& entry) { return entry.second; }) >=
          (now - throttle.start_time) / kThrottleStep) {
    return false;
  }
  requests.emplace(key, file_id);
  return true;
}

}  // namespace rangefs

#include "state/linux_compat/write_throttle.h"

namespace rangefs {
namespace {

constexpr Duration kThrottleStep = std::chrono::seconds{1};
/// The delayed writes then proceed, because something else keeps the queue full.
constexpr Duration kMaxThrottleDuration = std::chrono::seconds{10};

bool is_active(const WriteThrottle& throttle, LeaseTime now) {
  return throttle.start_time != kNever && now < throttle.start_time + kMaxThrottleDuration;
}

}  // namespace

void record_queue_check(const Compound& compound, bool is_empty) {
  WriteThrottle& throttle = compound.get_client().kernel.write_throttle;
  const LeaseTime now = compound.get_server().get_lease_time();
  if (is_empty || !is_active(throttle, now)) throttle = {.start_time = is_empty ? kNever : now};
}

bool must_throttle_write(const Compound& compound, uint64_t key) {
  WriteThrottle& throttle = compound.get_client().kernel.write_throttle;
  const LeaseTime now = compound.get_server().get_lease_time();
  if (!is_active(throttle, now)) return false;
  auto& writes = throttle.delayed_writes;
  if (writes.contains(key)) return true;
  const FileId file_id = compound.current.file_id;
  // The retries must not fill the slots themselves.
  if (writes.size() >= compound.session->fore_channel.max_requests / 2 ||
      std::ranges::count(writes, file_id, [](const auto& entry) { return entry.second; }) >=
          (now - throttle.start_time) / kThrottleStep) {
    return false;
  }
  writes.emplace(key, file_id);
  return true;
}

}  // namespace rangefs

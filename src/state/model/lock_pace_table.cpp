#include "state/model/lock_pace_table.h"

#include <algorithm>

namespace rangefs {
namespace {

constexpr uint64_t kCountMask = 0xff;

uint64_t encode_time(TimePoint time) {
  return static_cast<uint64_t>(time.time_since_epoch() / std::chrono::microseconds{1}) << 8;
}

}  // namespace

bool LockPaceTable::record_lock(uint64_t client_serial, std::string_view owner, TimePoint now) {
  std::atomic<uint64_t>& entry = get_entry(client_serial, owner);
  const uint64_t previous = entry.load(std::memory_order_relaxed);
  const uint64_t count =
      encode_time(now) < previous ? std::min((previous & kCountMask) + 1, kMinRequestCount) : 1;
  entry.store(encode_time(now + kMinPauseAfterLock) | count, std::memory_order_relaxed);
  return count == kMinRequestCount;
}

void LockPaceTable::record_unlock(uint64_t client_serial, std::string_view owner, TimePoint now) {
  std::atomic<uint64_t>& entry = get_entry(client_serial, owner);
  const uint64_t count = entry.load(std::memory_order_relaxed) & kCountMask;
  entry.store(encode_time(now + kMinPauseAfterUnlock) | count, std::memory_order_relaxed);
}

std::atomic<uint64_t>& LockPaceTable::get_entry(uint64_t client_serial, std::string_view owner) {
  // The library's names start with the process, which can have another owner in each file.
  owner = owner.substr(0, owner.find(" owner "));
  // The odd factor gives the same owner name of consecutive clients different cache lines.
  return entries_[(std::hash<std::string_view>{}(owner) + 67 * client_serial) % entries_.size()];
}

}  // namespace rangefs

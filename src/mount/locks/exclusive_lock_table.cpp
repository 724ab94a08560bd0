#include "mount/locks/exclusive_lock_table.h"

#include <algorithm>

namespace rangefs::mount {

void ExclusiveLockTable::record_change(uint64_t owner_id, client::Range range, bool is_exclusive) {
  const uint64_t end_offset = range.offset + std::min(range.length, UINT64_MAX - range.offset);
  const std::lock_guard lock(mutex_);
  auto& ranges = ranges_by_owner_[owner_id];
  for (const uint64_t boundary : {range.offset, end_offset}) {
    const auto next = ranges.lower_bound(boundary);
    if (next == ranges.begin() || std::prev(next)->second <= boundary) continue;
    ranges.emplace(boundary, std::exchange(std::prev(next)->second, boundary));
  }
  ranges.erase(ranges.lower_bound(range.offset), ranges.lower_bound(end_offset));
  if (is_exclusive) ranges.emplace(range.offset, end_offset);
  if (ranges.empty()) ranges_by_owner_.erase(owner_id);
}

bool ExclusiveLockTable::has_lock(uint64_t owner_id) const {
  const std::lock_guard lock(mutex_);
  return ranges_by_owner_.contains(owner_id);
}

bool ExclusiveLockTable::remove_owner(uint64_t owner_id) {
  const std::lock_guard lock(mutex_);
  return ranges_by_owner_.erase(owner_id) > 0;
}

}  // namespace rangefs::mount

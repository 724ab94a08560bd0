#include "posix/locks/exclusive_lock_table.h"

#include <algorithm>

namespace rangefs::posix {
namespace {

uint64_t get_end_offset(client::Range range) {
  return range.offset + std::min(range.length, UINT64_MAX - range.offset);
}

}  // namespace

void ExclusiveLockTable::record_change(uint64_t owner_id, client::Range range, bool is_exclusive) {
  const uint64_t end_offset = get_end_offset(range);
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
  return ranges_by_owner_.contains(owner_id);
}

std::vector<client::Range> ExclusiveLockTable::list_ranges() const {
  std::vector<client::Range> all_ranges;
  for (const auto& [owner_id, ranges] : ranges_by_owner_) {
    for (const auto& [offset, end_offset] : ranges)
      all_ranges.push_back({offset, end_offset - offset});
  }
  return all_ranges;
}

std::vector<client::Range> ExclusiveLockTable::list_other_ranges(uint64_t owner_id,
                                                                 client::Range range) const {
  const uint64_t end_offset = get_end_offset(range);
  const auto owner = ranges_by_owner_.find(owner_id);
  if (owner == ranges_by_owner_.end()) return {range};
  std::vector<client::Range> other_ranges;
  uint64_t offset = range.offset;
  auto held = owner->second.upper_bound(offset);
  if (held != owner->second.begin()) --held;
  for (; held != owner->second.end() && held->first < end_offset; ++held) {
    if (offset < held->first) other_ranges.push_back({offset, held->first - offset});
    offset = std::max(offset, held->second);
  }
  if (offset < end_offset) {
    other_ranges.push_back(
        {offset, end_offset == UINT64_MAX ? client::kToEndOfFile : end_offset - offset});
  }
  return other_ranges;
}

bool ExclusiveLockTable::remove_owner(uint64_t owner_id) {
  return ranges_by_owner_.erase(owner_id) > 0;
}

}  // namespace rangefs::posix

#include "storage/epoch_id.h"

#include <algorithm>

namespace rangefs {

bool have_diverged(std::span<const EpochId> first, std::span<const EpochId> second) {
  auto other = second.begin();
  for (const EpochId& id : first) {
    while (other != second.end() && other->epoch < id.epoch) ++other;
    if (other != second.end() && other->epoch == id.epoch && *other != id) return true;
  }
  return false;
}

Ancestry find_ancestry(const HistoryPoint& point, std::span<const EpochId> ids,
                       LogPosition last_position) {
  const uint64_t epoch = get_epoch(point.position);
  if (!point.last_id) {
    const bool is_past_end =
        !ids.empty() && epoch < ids.front().epoch && point.position > ids.front().previous_end;
    return is_past_end ? Ancestry::kDiverged : Ancestry::kUnknown;
  }
  if (point.last_id->is_of_failed_start()) return Ancestry::kUnknown;
  const auto next = std::ranges::upper_bound(ids, point.last_id->epoch, {}, &EpochId::epoch);
  if (next == ids.begin()) {
    return ids.size() >= EpochId::kMaxCount ? Ancestry::kEvicted : Ancestry::kDiverged;
  }
  const EpochId& id = *std::prev(next);
  if (id.epoch != point.last_id->epoch || id.random_value != point.last_id->random_value) {
    return Ancestry::kDiverged;
  }
  if (epoch != id.epoch) return Ancestry::kUnknown;
  const LogPosition end = next != ids.end() ? next->previous_end : last_position;
  if (point.position > end) return Ancestry::kDiverged;
  return get_epoch(end) == epoch ? Ancestry::kAncestor : Ancestry::kUnknown;
}

}  // namespace rangefs

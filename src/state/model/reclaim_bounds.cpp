#include "state/model/reclaim_bounds.h"

#include <numeric>
#include <vector>

namespace rangefs {
namespace {

using Extents = ReclaimBounds::Extents;

void merge_touching_extents(Extents& extents) {
  std::ranges::sort(extents, {}, &LockRange::first);
  size_t count = 0;
  for (const LockRange extent : extents) {
    if (count > 0 && (extent.first == 0 || extent.first - 1 <= extents[count - 1].last)) {
      extents[count - 1].last = std::max(extents[count - 1].last, extent.last);
    } else {
      extents[count++] = extent;
    }
  }
  extents.resize(count);
}

/// Precondition: `extents` has more than kMaxExtentCount merged elements.
Extents keep_longest_gaps(const Extents& extents) {
  // A gap has the index of the extent that follows it.
  std::vector<size_t> gaps(extents.size() - 1);
  std::iota(gaps.begin(), gaps.end(), 1);
  std::ranges::partial_sort(gaps, gaps.begin() + ReclaimBounds::kMaxExtentCount - 1, std::greater{},
                            [&](size_t gap) {
                              return std::pair{extents[gap].first - extents[gap - 1].last, gap};
                            });
  gaps.resize(ReclaimBounds::kMaxExtentCount - 1);
  std::ranges::sort(gaps);
  gaps.push_back(extents.size());
  Extents merged;
  for (size_t first = 0; const size_t gap : gaps) {
    merged.push_back({extents[first].first, extents[gap - 1].last});
    first = gap;
  }
  return merged;
}

}  // namespace

bool ReclaimBounds::contains(LockRange range) const {
  return std::ranges::any_of(extents, [range](LockRange extent) { return extent.contains(range); });
}

bool ReclaimBounds::overlaps(LockRange range) const {
  return std::ranges::any_of(extents, [range](LockRange extent) { return extent.overlaps(range); });
}

bool ReclaimBounds::includes(const ReclaimBounds& other) const {
  // The size needs no comparison: without a flag, the record is still unbounded.
  return (is_delegated || !other.is_delegated) && (caches_pages || !other.caches_pages) &&
         std::ranges::all_of(other.extents, [this](LockRange extent) { return contains(extent); });
}

void ReclaimBounds::add_ranges(std::span<const LockRange> ranges) {
  extents.insert(extents.end(), ranges.begin(), ranges.end());
  merge_touching_extents(extents);
  if (extents.size() > kMaxExtentCount) extents = keep_longest_gaps(extents);
}

}  // namespace rangefs

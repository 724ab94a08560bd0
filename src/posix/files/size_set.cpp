#include "posix/files/size_set.h"

#include <algorithm>

namespace rangefs::posix {

void SizeSet::add_sizes(const SizeSet& other, uint64_t min_size) {
  for (const Range& range : other.ranges_) {
    if (range.last >= min_size) add_range({std::max(range.first, min_size), range.last});
  }
}

void SizeSet::raise_sizes(uint64_t min_size) {
  if (get_min_size() >= min_size) return;
  std::erase_if(ranges_, [&](const Range& range) { return range.last < min_size; });
  add_size(min_size);
  ranges_.front().first = min_size;
}

bool SizeSet::contains(uint64_t size) const {
  const auto range = std::ranges::lower_bound(ranges_, size, {}, &Range::last);
  return range != ranges_.end() && range->first <= size;
}

void SizeSet::add_range(Range range) {
  const auto begin = std::ranges::lower_bound(ranges_, range.first, {}, &Range::last);
  const auto end = std::ranges::upper_bound(ranges_, range.last, {}, &Range::first);
  if (begin != end) {
    range = {std::min(range.first, begin->first), std::max(range.last, std::prev(end)->last)};
  }
  ranges_.insert(ranges_.erase(begin, end), range);
  if (ranges_.size() <= kMaxRangeCount) return;
  ranges_[1].first = ranges_[0].first;
  ranges_.erase(ranges_.begin());
}

}  // namespace rangefs::posix

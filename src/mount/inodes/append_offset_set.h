#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

namespace rangefs::mount {

/// A superset of the offsets that the kernel can have chosen for a part of an append: the sizes
/// that it may have had. A refresh removes none, because an append can have been positioned before
/// it.
class AppendOffsetSet {
 public:
  void add_size(uint64_t size) {
    insert_size(size);
    // The last write's caller may not have run since the reply, and then raises this size.
    if (size < write_end_offset_) insert_size(std::exchange(write_end_offset_, 0));
  }
  void remove_sizes_below(uint64_t size) {
    std::erase_if(ranges_, [&](const Range& range) { return range.last < size; });
  }
  /// The kernel positions no other append during a write, and then raises its size to `end_offset`.
  void record_write(uint64_t end_offset) {
    write_end_offset_ = end_offset;
    if (!ranges_.empty() && ranges_.front().first > end_offset) return;
    remove_sizes_below(end_offset);
    insert_size(end_offset);
  }

  [[nodiscard]] bool may_contain(uint64_t offset) const {
    const auto range = std::ranges::lower_bound(ranges_, offset, {}, &Range::last);
    return range != ranges_.end() && range->first <= offset;
  }

 private:
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
  };

  static constexpr size_t kMaxRangeCount = 64;

  void insert_size(uint64_t size) {
    if (may_contain(size)) return;
    ranges_.insert(std::ranges::upper_bound(ranges_, size, {}, &Range::first), {size, size});
    if (ranges_.size() <= kMaxRangeCount) return;
    ranges_[1].first = ranges_[0].first;
    ranges_.erase(ranges_.begin());
  }

  uint64_t write_end_offset_ = 0;
  std::vector<Range> ranges_;  // Sorted and disjoint.
};

}  // namespace rangefs::mount

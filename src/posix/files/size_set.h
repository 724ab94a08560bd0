#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace rangefs::posix {

/// A superset of the file sizes that were added, in bounded memory: past `kMaxRangeCount` sizes, it
/// also contains those between the lowest. Not thread-safe.
class SizeSet {
 public:
  static constexpr size_t kMaxRangeCount = 64;

  void add_size(uint64_t size) { add_range({size, size}); }
  /// Adds the sizes of `other` that are at least `min_size`.
  void add_sizes(const SizeSet& other, uint64_t min_size = 0);
  /// Replaces each size below `min_size` with `min_size`.
  void raise_sizes(uint64_t min_size);
  void clear() { ranges_.clear(); }

  bool operator==(const SizeSet&) const = default;
  [[nodiscard]] bool empty() const { return ranges_.empty(); }
  [[nodiscard]] bool contains(uint64_t size) const;
  /// UINT64_MAX if the set is empty.
  [[nodiscard]] uint64_t get_min_size() const { return empty() ? UINT64_MAX : ranges_[0].first; }
  /// 0 if the set is empty.
  [[nodiscard]] uint64_t get_max_size() const { return empty() ? 0 : ranges_.back().last; }

 private:
  struct Range {
    uint64_t first = 0;
    uint64_t last = 0;
    bool operator==(const Range&) const = default;
  };

  void add_range(Range range);

  std::vector<Range> ranges_;  // Sorted and disjoint.
};

}  // namespace rangefs::posix

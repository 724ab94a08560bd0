#pragma once

#include <map>
#include <utility>
#include <vector>

#include "rangefs/types.h"

namespace rangefs::posix {

/// Which owners have an exclusive lock on one file, and so may guard stores. Not thread-safe.
class ExclusiveLockTable {
 public:
  /// Call after a grant or an unlock.
  void record_change(uint64_t owner_id, client::Range range, bool is_exclusive);
  [[nodiscard]] bool has_lock(uint64_t owner_id) const;
  /// Of all owners.
  [[nodiscard]] std::vector<client::Range> list_ranges() const;
  /// The parts of `range` on which the owner has no exclusive lock.
  [[nodiscard]] std::vector<client::Range> list_other_ranges(uint64_t owner_id,
                                                             client::Range range) const;
  /// Returns whether the owner had a lock.
  bool remove_owner(uint64_t owner_id);

 private:
  /// For each owner, the end offset of each of its disjoint ranges by their offset. None is empty.
  std::map<uint64_t, std::map<uint64_t, uint64_t>> ranges_by_owner_;
};

}  // namespace rangefs::posix

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <ext/pb_ds/assoc_container.hpp>
#include <tuple>
#include <vector>

#include "locks/lock_types.h"

namespace rangefs {

/// The representation of a large LockTable. Stores locks; does not split, merge or check them.
/// The locks of one owner must be disjoint, and so must all exclusive locks.
class LockIndex {
 public:
  void insert_lock(const HeldLock& lock);
  void erase_lock(const HeldLock& lock);

  /// O(log lock_count), however many locks of `lock.owner` or shared locks overlap the range.
  [[nodiscard]] std::optional<HeldLock> find_conflict(const HeldLock& lock) const;

  /// Returns the lock of `owner` with the lowest offset that overlaps `range`.
  [[nodiscard]] std::optional<HeldLock> find_first_lock(OwnerId owner, LockRange range) const;

  /// The locks of all owners that overlap `range`. O(log lock_count) for each.
  [[nodiscard]] std::vector<HeldLock> list_overlapping_locks(LockRange range) const;

  [[nodiscard]] size_t get_lock_count() const { return by_owner_.size(); }
  [[nodiscard]] std::vector<HeldLock> list_locks() const {
    return {by_owner_.begin(), by_owner_.end()};
  }

 private:
  struct OwnerOrder {
    bool operator()(const HeldLock& left, const HeldLock& right) const {
      return std::tie(left.owner, left.range.last) < std::tie(right.owner, right.range.last);
    }
  };
  struct OffsetOrder {
    bool operator()(const HeldLock& left, const HeldLock& right) const {
      return std::tie(left.range.first, left.owner) < std::tie(right.range.first, right.owner);
    }
  };

  /// Of a subtree: the lock that ends last, and the one that ends last among the other owners.
  /// Whichever owner a query excludes, one of the two is the last to end among the rest.
  struct SubtreeSummary {
    std::array<HeldLock, 2> locks;
    size_t lock_count = 0;

    void add_lock(const HeldLock& lock);
    void add_summary(const SubtreeSummary& other);
  };

  /// The pb_ds node update policy that maintains SubtreeSummary.
  template <class ConstNodeIterator, class NodeIterator, class Order, class Allocator>
  struct SummaryUpdate {
    using metadata_type = SubtreeSummary;

    void operator()(NodeIterator node, ConstNodeIterator end) const {
      SubtreeSummary summary;
      summary.add_lock(**node);
      for (const auto& child : {node.get_l_child(), node.get_r_child()}) {
        if (child != end) summary.add_summary(child.get_metadata());
      }
      const_cast<SubtreeSummary&>(node.get_metadata()) = summary;
    }
  };

  using IntervalTree = __gnu_pbds::tree<HeldLock, __gnu_pbds::null_type, OffsetOrder,
                                        __gnu_pbds::rb_tree_tag, SummaryUpdate>;

  /// Disjoint locks by their last byte.
  using DisjointLocks = absl::btree_map<uint64_t, HeldLock>;

  [[nodiscard]] std::optional<HeldLock> find_shared_conflict(const HeldLock& lock) const;
  [[nodiscard]] std::optional<HeldLock> find_exclusive_conflict(const HeldLock& lock) const;
  void update_run_start(DisjointLocks::const_iterator entry);

  absl::btree_set<HeldLock, OwnerOrder> by_owner_;
  IntervalTree shared_;
  DisjointLocks exclusive_;
  /// The exclusive locks whose predecessor has another owner. A search skips from one to the next.
  DisjointLocks run_starts_;
};

}  // namespace rangefs

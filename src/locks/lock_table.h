#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <tl/expected.hpp>
#include <vector>

#include "locks/lock_types.h"

namespace rangefs {

class LockIndex;

/// POSIX byte-range locks for one file (RFC 8881 section 9.5). Adjacent ranges of one owner and
/// kind are merged. Not thread-safe. Performs no I/O.
///
/// A table with few locks is an array and does not allocate in steady state. A larger one is
/// indexed: an operation costs O(log lock_count), plus the same for each lock that it removes.
/// Precondition of every operation: `range.first <= range.last`.
class LockTable {
 public:
  LockTable();
  LockTable(const LockTable& other);
  LockTable(LockTable&& other) noexcept;
  LockTable& operator=(LockTable other) noexcept;
  ~LockTable();

  /// Sets the owner's lock kind over `lock.range`, splitting or merging that owner's ranges.
  /// On conflict, returns one conflicting lock and changes nothing.
  [[nodiscard]] tl::expected<void, HeldLock> acquire_lock(const HeldLock& lock);

  /// Returns a lock of another owner that covers the lowest byte on which `lock` conflicts.
  /// Programs list a file's locks by repeating F_GETLK past each result.
  [[nodiscard]] std::optional<HeldLock> find_conflict(const HeldLock& lock) const;

  /// Unlocks `range` for `owner`. Bytes that the owner does not hold are ignored.
  void release_lock(OwnerId owner, LockRange range);

  /// Allocates room for `count` locks, as far as they fit the array.
  void reserve_locks(size_t count);

  void release_owner(OwnerId owner) { release_lock(owner, LockRange{}); }
  [[nodiscard]] bool has_locks(OwnerId owner) const;
  [[nodiscard]] size_t get_lock_count() const;

  /// All locks, in an unspecified but deterministic order.
  [[nodiscard]] std::vector<HeldLock> list_locks() const;

  /// The locks of `owner` that overlap `range`, unclipped, in ascending order of offset.
  [[nodiscard]] std::vector<HeldLock> list_locks(OwnerId owner, LockRange range = {}) const;

  /// The first of those locks.
  [[nodiscard]] std::optional<HeldLock> find_first_lock(OwnerId owner, LockRange range) const;
  /// The weakest kind with which `owner` holds any byte of `range`, if it holds them all.
  [[nodiscard]] std::optional<LockKind> find_covering_kind(OwnerId owner, LockRange range) const;
  /// The parts of `range` that `owner` does not hold, in ascending order of offset.
  [[nodiscard]] std::vector<LockRange> list_gaps(OwnerId owner, LockRange range) const;
  /// The locks of all owners that overlap `range`, unclipped, in a deterministic order.
  [[nodiscard]] std::vector<HeldLock> list_overlapping_locks(LockRange range) const;

 private:
  [[nodiscard]] std::optional<HeldLock> find_any_conflict(const HeldLock& lock) const;
  void replace_range(const HeldLock& lock, bool is_release);
  void select_representation();
  void move_array_to_index();

  std::vector<HeldLock> array_;       // Unordered. With `index_`, only the newest few locks.
  std::unique_ptr<LockIndex> index_;  // Null while the table is small.
};

}  // namespace rangefs

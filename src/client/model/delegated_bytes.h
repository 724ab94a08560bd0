#pragma once

#include "locks/lock_table.h"

namespace rangefs::client {

/// What the client may do on its own with a range of a file, while its lease is valid.
enum class Authority : uint8_t {
  kNone,       ///< The server arbitrates.
  kShared,     ///< Grant and test shared locks, and cache data.
  kExclusive,  ///< Also grant and test exclusive locks.
};

/// The bytes of one file that are delegated to this client, as a whole file or as ranges.
class DelegatedBytes {
 public:
  /// The least authority over any byte of `range`.
  [[nodiscard]] Authority get_authority(LockRange range) const {
    if (is_whole_file_) return Authority::kExclusive;
    const std::optional<LockKind> kind = extents_.find_covering_kind(kOwner, range);
    if (!kind) return Authority::kNone;
    return kind == LockKind::kShared ? Authority::kShared : Authority::kExclusive;
  }
  [[nodiscard]] bool may_grant(LockRange range, LockKind kind) const {
    return get_authority(range) >=
           (kind == LockKind::kShared ? Authority::kShared : Authority::kExclusive);
  }
  [[nodiscard]] bool overlaps(LockRange range) const {
    return is_whole_file_ || extents_.find_first_lock(kOwner, range).has_value();
  }
  /// The parts of `range` without authority, in ascending order.
  [[nodiscard]] std::vector<LockRange> list_gaps(LockRange range) const {
    return is_whole_file_ ? std::vector<LockRange>{} : extents_.list_gaps(kOwner, range);
  }
  [[nodiscard]] std::vector<HeldLock> list_ranges() const { return extents_.list_locks(kOwner); }
  [[nodiscard]] bool has_ranges() const { return extents_.get_lock_count() > 0; }
  [[nodiscard]] bool has_exclusive_range() const {
    return extents_.find_conflict({kOtherOwner, {}, LockKind::kShared}).has_value();
  }

  void set_whole_file(bool is_delegated) { is_whole_file_ = is_delegated; }
  void reserve_ranges(size_t count) { extents_.reserve_locks(count); }
  void add_range(LockRange range, LockKind kind) {
    static_cast<void>(extents_.acquire_lock({kOwner, range, kind}));
  }
  void remove_range(LockRange range) { extents_.release_lock(kOwner, range); }

 private:
  static constexpr OwnerId kOwner{0};
  static constexpr OwnerId kOtherOwner{1};

  bool is_whole_file_ = false;
  LockTable extents_;
};

}  // namespace rangefs::client

#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "locks/lock_types.h"

namespace rangefs {

/// An upper bound of what one client may hold, cache or resend in one file, apart from its opens.
/// It is part of the client's recovery record, so after a restart an absent client blocks nothing
/// else. The default value is *unbounded*: the only one that allows a delegation of the file, or a
/// share reservation.
struct ReclaimBounds {
  static constexpr size_t kMaxExtentCount = 16;
  using Extents = absl::InlinedVector<LockRange, 1>;

  /// Ascending, and neither overlapping nor adjacent.
  Extents extents{LockRange{}};
  /// The extents may be delegated, so the client may have unstable writes to resend there.
  bool is_delegated = true;
  /// A mount's kernel may have the file's size, or its pages. See state/session/change_reports.h.
  bool caches_size = false;
  bool caches_pages = false;

  static ReclaimBounds make_empty() { return {.extents = {}, .is_delegated = false}; }
  static ReclaimBounds make_for_lock(LockRange range) {
    return {.extents = {range}, .is_delegated = false};
  }

  /// Whether a change of the file's data would have been reported to the client.
  [[nodiscard]] bool has_unreported_cache(bool may_resize) const {
    return caches_pages || (may_resize && caches_size);
  }
  [[nodiscard]] bool is_unbounded() const { return is_delegated && contains({}); }
  [[nodiscard]] bool contains(LockRange range) const;
  [[nodiscard]] bool overlaps(LockRange range) const;
  /// Whether these bounds allow all that `other` does.
  [[nodiscard]] bool includes(const ReclaimBounds& other) const;
  /// Adds `ranges`. Past kMaxExtentCount extents, it also adds the shortest gaps between them.
  void add_ranges(std::span<const LockRange> ranges);

  bool operator==(const ReclaimBounds&) const = default;
};

}  // namespace rangefs

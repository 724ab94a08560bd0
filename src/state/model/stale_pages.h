#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "locks/lock_table.h"

namespace rangefs {

/// A file has at most one, because it is not delegated while it has one, except by a reclaim.
struct StalePageGuard {
  /// Bytes that another client has overwritten. Never crosses a 4 KiB boundary or `returned_size`.
  struct Extent {
    uint64_t end = 0;
    uint64_t previous_hash = 0;
    uint64_t record_id = 0;
  };

  uint64_t record_id = 0;
  uint64_t client_record_id = 0;  ///< Identifies the former holder across restarts.
  uint64_t returned_size = 0;     ///< The file's size when the delegation was returned.
  /// Lock owners that have sent no LOCK or LOCKU since the return. Linux flushes before both.
  absl::btree_set<OwnerId> unflushed_owners;
  absl::btree_map<uint64_t, Extent> extents;  ///< By offset. Disjoint.
  /// Covers every byte that others have overwritten without an extent, past the limit on extents.
  std::optional<LockRange> untracked_range;
  uint64_t untracked_record_id = 0;
};

}  // namespace rangefs

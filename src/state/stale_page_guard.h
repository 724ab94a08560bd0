#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <string>

#include "locks/lock_table.h"

namespace rangefs {

/// Under a write delegation, Linux extends each write to its whole page, and it returns the
/// delegation without flushing. The later flush then carries stale bytes from beside its lock,
/// which another client may have locked and written since. This class puts the other client's bytes
/// back into that one flush. See journal/kernel-client.md.
///
/// Linux flushes before every LOCK and LOCKU, so the guard ends there. Not thread-safe.
class StalePageGuard {
 public:
  static constexpr uint64_t kPageSize = 4096;

  /// `locks` holds the former holder's transferred locks. Returns null if no exclusive lock starts
  /// or ends inside a page.
  static std::unique_ptr<StalePageGuard> create(uint64_t holder_serial, const LockTable& locks);

  [[nodiscard]] uint64_t get_holder_serial() const { return holder_serial_; }

  /// Returns the bytes to store for a WRITE: `data`, or a corrected copy in `buffer`.
  [[nodiscard]] std::string_view merge_write(uint64_t client_serial, uint64_t offset,
                                             std::string_view data, std::string& buffer) const;
  /// Call after each stored WRITE. Precondition: `data` is not empty.
  void record_write(uint64_t client_serial, uint64_t offset, std::string_view data);

 private:
  struct Page {
    std::vector<LockRange> locked_ranges;
    /// What other clients wrote outside `locked_ranges`. Empty until the first such write.
    std::vector<std::optional<char>> newer_bytes;
  };

  uint64_t holder_serial_ = 0;
  absl::btree_map<uint64_t, Page> pages_;  ///< By offset.
};

}  // namespace rangefs

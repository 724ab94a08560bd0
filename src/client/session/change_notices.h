#pragma once

#include <atomic>
#include <cstdint>

namespace rangefs::client {

/// What a session knows about the server's list of changed files (wire/change_types.h).
struct ChangeNotices {
  // Any thread may read the atomics.
  std::atomic<bool> is_supported{false};
  std::atomic<bool> has_leases{false};  ///< The server has kFeatureChangeLeases.
  std::atomic<uint64_t> count{0};       ///< Increases whenever the list may have a new entry.
  /// Increases whenever the client may have been without the server's change lease.
  std::atomic<uint64_t> recall_count{0};
  [[nodiscard]] uint64_t get_lease_serial() const { return count + recall_count; }

  bool has_renewal_timer = false;
  /// Counts the times that files were open without the server recording their changes.
  uint64_t gap_count = 0;
  uint64_t listed_gap_count = 0;  ///< Those that a list of all open files has covered.
  uint64_t listed_serial = 0;     ///< Of the latest result, which the next request acknowledges.
  uint64_t listed_epoch = 0;      ///< In which `listed_serial` is valid.
};

}  // namespace rangefs::client

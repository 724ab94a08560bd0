#pragma once

#include <atomic>
#include <cstdint>

namespace rangefs::client {

/// What a session knows about the server's list of changed files (wire/change_types.h).
struct ChangeNotices {
  // Any thread may read the two atomics.
  std::atomic<bool> is_supported{false};
  std::atomic<uint64_t> count{0};  ///< Increases whenever the list may have a new entry.

  /// Counts the times that files were open without the server recording their changes.
  uint64_t gap_count = 0;
  uint64_t listed_gap_count = 0;  ///< Those that a list of all open files has covered.
  uint64_t listed_serial = 0;     ///< Of the latest result, which the next request acknowledges.
  uint64_t listed_epoch = 0;      ///< In which `listed_serial` is valid.
};

}  // namespace rangefs::client

#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "client/session/timer_queue.h"
#include "locks/lock_types.h"

namespace rangefs::client {

/// One owner's run of shared locks on ascending records. Only locks that need the server update it.
struct Scan {
  OwnerId owner{};
  uint64_t next_offset = 0;  ///< The end of the latest such lock.
  uint32_t lock_count = 0;
  /// Of the latest request. It starts at the first byte that the scan has not given back.
  std::optional<LockRange> window;
  uint64_t window_size = 0;
  TimePoint request_time;
  uint32_t miss_count = 0;      ///< Locks in `window` that have needed the server.
  uint32_t max_miss_count = 0;  ///< With this many, the rest of the window is requested again.
};

/// See delegation/scan_window.h.
struct ScanState {
  [[nodiscard]] bool has_window() const {
    return std::ranges::any_of(scans, [](const Scan& scan) { return scan.window.has_value(); });
  }
  /// Whether the windows are all the ranges that the client should have in the file.
  [[nodiscard]] bool is_confined() const { return has_other_writer && has_window(); }

  std::vector<Scan> scans;       ///< The most recently used one is last.
  bool has_other_writer = true;  ///< As of the latest window.
  TimerQueue::Key idle_timer;
};

/// See data/record_lease.h.
struct LeasedRecord {
  uint64_t offset = 0;
  std::string data;
  TimePoint expiry;
  // When the request was sent.
  uint64_t epoch = 0;
  uint64_t cache_version = 0;
  uint64_t delegation_serial = 0;
};

}  // namespace rangefs::client

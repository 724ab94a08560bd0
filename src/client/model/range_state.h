#pragma once

#include <optional>
#include <vector>

#include "base/time.h"
#include "client/model/delegated_bytes.h"
#include "client/session/timer_queue.h"

namespace rangefs::client {

/// Decides whether ranges of a file are worth having. Each use by this client saves round trips,
/// and each conflicting access by another client costs a recall.
class RangeCredit {
 public:
  /// `use_count` is the client's running count of uses of the file.
  [[nodiscard]] int64_t get_balance(uint64_t use_count) const {
    return balance_ + kUseValue * static_cast<int64_t>(use_count - settled_use_count_);
  }
  /// How many foreign accesses the balance covers.
  [[nodiscard]] uint32_t get_max_foreign_access_count(uint64_t use_count) const {
    return std::clamp<int64_t>(get_balance(use_count) / kForeignAccessCost, 0, UINT32_MAX);
  }
  void settle(uint64_t use_count, uint32_t foreign_access_count) {
    balance_ = std::clamp(get_balance(use_count) - kForeignAccessCost * foreign_access_count,
                          kMinBalance, kMaxBalance);
    settled_use_count_ = use_count;
  }

 private:
  static constexpr int64_t kUseValue = 4;
  /// A recall and getting its range back are at most as many messages as one use saves. The cost is
  /// higher, so that two equally busy clients both lock at the server.
  static constexpr int64_t kForeignAccessCost = 5;
  static constexpr int64_t kMinBalance = -32 * kUseValue;
  static constexpr int64_t kMaxBalance = 8 * kForeignAccessCost - 1;

  int64_t balance_ = -4 * kUseValue;  // A visitor that updates a record or two never asks.
  uint64_t settled_use_count_ = 0;
};

/// A file's range delegation, apart from the extents themselves, which are in LocalLocks.
struct RangeState {
  bool is_requested = false;
  RangeCredit credit;
  uint64_t server_lock_count = 0;  ///< Lock calls that needed the server.
  uint64_t server_read_count = 0;
  TimePoint last_use_time;  ///< Of a use that needed the server, or of a return.
  TimePoint next_request_time;
  std::optional<LockRange> missed_read;  ///< A read that had no authority to use the cache.
  uint64_t unstable_write_count = 0;
  uint64_t missed_write_count = 0;  ///< Those since the last commit that had to be stable.
  std::optional<LockRange> missed_write;

  /// Cached records that other clients have recalled, oldest first. The next grant reads them.
  std::vector<LockRange> visited_records;

  /// Given up locally, and not yet in a RANGE_RETURN.
  std::vector<LockRange> recalled;
  DelegatedBytes returned_bytes;  ///< What the client had before it gave up all of its ranges.
  bool are_lost = false;  ///< With the server's state. They are requested again after the reclaim.
  bool is_upgrade_offered = false;  ///< By CB_OFFER_FILE.

  TimerQueue::Key idle_timer;
  uint64_t idle_check_use_count = 0;
};

}  // namespace rangefs::client

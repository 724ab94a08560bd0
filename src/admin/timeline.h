#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <mutex>

#include "admin/admin_request.h"
#include "net/certificates.h"
#include "state/model/inspection.h"

namespace rangefs {

/// The waits and the activity of each second of the last day. Thread-safe.
class Timeline {
 public:
  static constexpr std::chrono::seconds kRetention = std::chrono::hours{24};
  static constexpr int64_t kMaxRowCount = 300;

  /// For a wait that has ended. Takes no mutex.
  void record_wait(WaitKind kind, Duration wait);
  /// Ends a sample; call it about once a second. `statistics` may restart from zero.
  void finish_sample(CalendarTime time, const ServerStatistics& statistics, Duration longest_wait);

  /// The window that ends at `now`, as at most kMaxRowCount + 1 intervals of equal length.
  /// Intervals without a sample are omitted.
  [[nodiscard]] AdminJson describe_window(CalendarTime now, std::chrono::seconds window) const;

 private:
  template <typename Integer>
  struct WaitTotals {
    Integer count{};
    Integer max_nanoseconds{};
  };
  struct Sample {
    CalendarTime time;
    std::array<WaitTotals<int64_t>, kWaitKindCount> waits;  ///< By WaitKind.
    Duration longest_wait{};                                ///< Among those that have not ended.
    int64_t lock_request_count = 0;
    int64_t delegation_count = 0;
  };

  std::array<WaitTotals<std::atomic<int64_t>>, kWaitKindCount> current_waits_;
  mutable std::mutex mutex_;
  std::deque<Sample> samples_;
  int64_t previous_lock_request_count_ = 0;
};

/// Raises `maximum` to `value`.
inline void raise_maximum(std::atomic<int64_t>& maximum, int64_t value) {
  int64_t current = maximum.load(std::memory_order_relaxed);
  while (current < value && !maximum.compare_exchange_weak(current, value)) {
  }
}

}  // namespace rangefs

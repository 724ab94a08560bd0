#pragma once

#include <mutex>

#include "base/time.h"

namespace rangefs {

/// Detects the short peaks of load during which background work should leave the processors and
/// the device to requests. Reads no clock. Thread-safe.
class LoadMonitor {
 public:
  /// Call every few milliseconds while the log grows. Returns whether it has been growing much
  /// faster than usual, for at most 1.5 s: after that, the new rate is the usual one.
  bool detect_burst(TimePoint now, uint64_t log_end_offset);
  /// `read_count` reads of requests are waiting for the device.
  void report_cold_reads(TimePoint now, size_t read_count);
  /// How long background reads should wait before they ask again; not positive if they may go on.
  /// Apart from the first few seconds of a peak, they wait for at most half of the time.
  [[nodiscard]] Duration get_pause(TimePoint now) const;

 private:
  void extend_pause(TimePoint now);

  mutable std::mutex mutex_;
  TimePoint sample_time_;
  uint64_t sample_offset_ = 0;
  double recent_bytes_per_second_ = 0;
  double usual_bytes_per_second_ = 0;
  TimePoint burst_start_time_;
  TimePoint pause_end_time_;
  /// When background reads will have had as much time as they have paused.
  TimePoint balance_time_;
};

}  // namespace rangefs

#pragma once

#include <cstddef>

#include "base/time.h"

namespace rangefs {

/// Limits one event loop's replies to bulk clients during a recall storm, so that handoffs find
/// idle CPUs and a short network queue. See journal/storm-latency.md and
/// journal/network-congestion.md. Not thread-safe. Performs no I/O.
class BulkPacer {
 public:
  static constexpr std::chrono::milliseconds kMaxPause{1};

  void record_callback(TimePoint now) { last_callback_time_ = now; }
  /// `delay` excludes the connection's shortest round trip.
  void record_callback_reply(TimePoint now, Duration delay);
  void record_writes(TimePoint start_time, TimePoint end_time);

  [[nodiscard]] bool is_in_storm(TimePoint now) const;
  [[nodiscard]] bool is_paused(TimePoint now) const { return now < next_write_time_; }
  /// How many bulk replies a loop with `connection_count` connections may write now. That is
  /// `batch_size` unless it is paused or the network is congested.
  [[nodiscard]] size_t get_write_limit(TimePoint now, size_t batch_size,
                                       size_t connection_count) const;

 private:
  [[nodiscard]] bool is_congested(TimePoint now) const;

  TimePoint last_callback_time_;
  TimePoint last_reply_time_;
  TimePoint next_write_time_;
  size_t late_reply_count_ = 0;
};

}  // namespace rangefs

#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace rangefs::client {

/// For this long after a client's last call, the server may have recovery records of files that the
/// client does not have open: it writes some in advance, and removes them without a sync.
inline constexpr Duration kMaxUnusedRecordAge = std::chrono::seconds{3};

/// Decides when a silent server is probed, and when its connection is dropped. Not thread-safe.
class SilenceMonitor {
 public:
  /// Call when the server has shown that it is alive.
  void record_progress(TimePoint now) { last_receive_time_ = now; }
  [[nodiscard]] TimePoint get_last_receive_time() const { return last_receive_time_; }
  /// Call when a call is sent and no other is in flight.
  void record_first_call(TimePoint now, Duration probe_interval) {
    if (now >= last_receive_time_ + probe_interval) idle_end_time_ = now;
    first_call_time_ = now;
  }

  [[nodiscard]] TimePoint get_probe_time(Duration probe_interval) const {
    return std::max(last_receive_time_, idle_end_time_) + probe_interval;
  }
  void require_progress_after(TimePoint time) { required_receive_time_ = time; }
  [[nodiscard]] bool awaits_required_progress() const {
    return last_receive_time_ < required_receive_time_;
  }
  /// Since when calls have been in flight without any sign of the server.
  [[nodiscard]] TimePoint get_wait_start_time() const {
    return std::max(last_receive_time_, first_call_time_);
  }
  void begin_probe(TimePoint now) { probe_start_time_ = now; }
  void end_probe() { probe_start_time_.reset(); }
  [[nodiscard]] bool is_probing() const { return probe_start_time_.has_value(); }

  [[nodiscard]] TimePoint get_drop_time(Duration timeout) const {
    return std::max(last_receive_time_, probe_start_time_.value_or(TimePoint{})) +
           timeout * timeout_factor_;
  }
  /// Call at each drop, so that a slow network or server is not mistaken for a dead one twice.
  void double_timeout() { timeout_factor_ = std::min(2 * timeout_factor_, kMaxTimeoutFactor); }
  void reset_timeout() { timeout_factor_ = 1; }

 private:
  static constexpr int kMaxTimeoutFactor = 16;

  TimePoint last_receive_time_;
  /// The first call after a silence without probes. The server's silence counts from it.
  TimePoint idle_end_time_;
  TimePoint first_call_time_;
  TimePoint required_receive_time_;
  std::optional<TimePoint> probe_start_time_;
  int timeout_factor_ = 1;
};

}  // namespace rangefs::client

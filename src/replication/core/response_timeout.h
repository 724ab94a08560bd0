#pragma once

#include <cmath>

#include "replication/core/group_options.h"

namespace rangefs {

/// How long commits wait for a standby that answers nothing. Only the past tells a pause from a
/// busy host, so this follows the longest recent delay of any member. It starts at the standby
/// timeout, and never exceeds that. See journal/design/replication/paused-standby.md.
class ResponseTimeout {
 public:
  ResponseTimeout(const GroupTiming& timing, TimePoint now)
      : minimum_(std::max(timing.standby_timeout / 16, timing.lag_tolerance)),
        maximum_(timing.standby_timeout),
        peak_(maximum_),
        peak_time_(now) {}

  /// A standby has answered after `delay`, or this process has not run for that long.
  void record_delay(Duration delay, TimePoint now) {
    const Duration timeout = std::min(kMarginFactor * delay, maximum_);
    if (timeout <= minimum_ || timeout <= get_timeout(now)) return;
    peak_ = timeout;
    peak_time_ = now;
  }

  [[nodiscard]] Duration get_timeout(TimePoint now) const {
    const double factor = std::exp2(-std::chrono::duration<double>{now - peak_time_} / kHalfLife);
    return std::max(minimum_, std::chrono::duration_cast<Duration>(peak_ * factor));
  }

 private:
  static constexpr int kMarginFactor = 2;
  static constexpr std::chrono::seconds kHalfLife{20};

  Duration minimum_;
  Duration maximum_;
  Duration peak_;
  TimePoint peak_time_;
};

}  // namespace rangefs

#pragma once

#include <algorithm>
#include <atomic>

#include "base/time.h"

namespace rangefs::client {

/// The client's own bound on its lease (RFC 8881 section 8.3). It counts from the first
/// transmission of the latest acknowledged SEQUENCE, which precedes the server's renewal.
/// `get_deadline` is thread-safe; the rest is not.
class Lease {
 public:
  /// Starts over on a server instance with which reclaim is complete.
  void restart(TimePoint send_time, Duration period) {
    period_ = period;
    renewal_time_ = TimePoint::min();
    renew(send_time);
  }

  void renew(TimePoint send_time) {
    if (send_time <= renewal_time_ || send_time < pause_end_time_) return;
    renewal_time_ = send_time;
    deadline_.store(send_time + period_ - period_ / kMarginDivisor, std::memory_order_release);
  }

  /// `duration` has passed before `now` without being counted by the clock.
  void record_pause(TimePoint now, Duration duration) {
    pause_end_time_ = now;
    if (const TimePoint deadline = get_deadline(); deadline > now) {
      renewal_time_ -= std::min(duration, period_);
      deadline_.store(std::max(now, deadline - duration), std::memory_order_release);
    }
  }

  /// Until the next renewal, which is due at once.
  void expire(TimePoint now) {
    renewal_time_ = std::min(renewal_time_, now - get_renewal_interval());
    deadline_.store(std::min(get_deadline(), now), std::memory_order_release);
  }

  [[nodiscard]] TimePoint get_deadline() const { return deadline_.load(std::memory_order_acquire); }
  [[nodiscard]] Duration get_renewal_interval() const {
    return std::min<Duration>(period_ / 4, kMaxRenewalInterval);
  }
  [[nodiscard]] TimePoint get_next_renewal_time() const {
    return renewal_time_ + get_renewal_interval();
  }

 private:
  /// A tenth of the period covers a difference in clock rates.
  static constexpr int kMarginDivisor = 10;
  /// Bounds how late an idle client notices a restart of the server's machine.
  static constexpr std::chrono::seconds kMaxRenewalInterval{5};

  Duration period_ = std::chrono::seconds{90};
  TimePoint renewal_time_;
  TimePoint pause_end_time_;  // The age of an earlier transmission is unknown.
  std::atomic<TimePoint> deadline_{};
};

}  // namespace rangefs::client

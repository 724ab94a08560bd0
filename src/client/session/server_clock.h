#pragma once

#include <optional>

#include "base/time.h"

namespace rangefs::client {

/// Converts the client's times to the clock of one server instance, for SET_DEADLINE.
class ServerClock {
 public:
  /// The server read `server_time_ns` between the two times. The reply to a parked request has an
  /// old reading, so a sample is ignored if the current one gives a closer bound. One below the
  /// bound for `send_time` shows that the server's clock has stopped meanwhile.
  void add_sample(int64_t server_time_ns, TimePoint send_time, TimePoint receive_time) {
    if (sample_ && server_time_ns < convert_deadline(receive_time) &&
        server_time_ns >= convert_deadline(send_time)) {
      return;
    }
    sample_ = {Duration{server_time_ns}, receive_time};
  }

  /// A server time that is no later than `deadline`. Without a sample, one that has passed.
  [[nodiscard]] int64_t convert_deadline(TimePoint deadline) const {
    if (!sample_ || deadline <= sample_->receive_time) return 0;
    const Duration interval = deadline - sample_->receive_time;
    return (sample_->server_time + interval - interval / kMarginDivisor).count();
  }

 private:
  /// A tenth of the interval covers a difference in clock rates.
  static constexpr int kMarginDivisor = 10;

  struct Sample {
    Duration server_time{};
    TimePoint receive_time;
  };
  std::optional<Sample> sample_;
};

}  // namespace rangefs::client

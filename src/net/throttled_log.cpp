#include "net/throttled_log.h"

#include <spdlog/spdlog.h>

namespace rangefs {

void ThrottledLog::log_warning(std::string_view message) {
  const TimePoint now = BootClock::now();
  TimePoint next_time = next_time_;
  if (now < next_time ||
      !next_time_.compare_exchange_strong(next_time, now + std::chrono::seconds{1})) {
    ++suppressed_count_;
  } else if (const uint64_t count = suppressed_count_.exchange(0); count > 0) {
    spdlog::warn("{} ({} earlier warnings were suppressed)", message, count);
  } else {
    spdlog::warn("{}", message);
  }
}

}  // namespace rangefs

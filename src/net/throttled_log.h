#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace rangefs {

/// Logs warnings that peers can cause, at most one a second. Thread-safe.
class ThrottledLog {
 public:
  void log_warning(std::string_view message);

 private:
  std::atomic<TimePoint> next_time_{};
  std::atomic<uint64_t> suppressed_count_ = 0;
};

}  // namespace rangefs

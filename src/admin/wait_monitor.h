#pragma once

#include "admin/health.h"
#include "admin/metrics.h"
#include "admin/timeline.h"

namespace rangefs {

/// Everything that the process knows about waits: those that ended, and the longest that has not.
/// Thread-safe.
class WaitMonitor {
 public:
  static constexpr Duration kSampleInterval = std::chrono::seconds{1};

  void record_wait(WaitKind kind, Duration wait) {
    histograms_.record_wait(kind, wait);
    timeline_.record_wait(kind, wait);
  }
  /// Call every kSampleInterval, from one thread. `attached` may be null.
  void take_sample(const AttachedServer* attached);
  /// Warns of waits that someone would notice.
  void check_health(Health& health) const;

  [[nodiscard]] Duration get_longest_wait() const { return longest_wait_; }
  [[nodiscard]] const WaitHistograms& get_histograms() const { return histograms_; }
  [[nodiscard]] const Timeline& get_timeline() const { return timeline_; }

 private:
  WaitHistograms histograms_;
  Timeline timeline_;
  int64_t previous_sign_count_ = 0;
  std::atomic<Duration> longest_wait_{};
  std::atomic<size_t> long_wait_count_ = 0;
};

}  // namespace rangefs

#pragma once

#include <prometheus/histogram.h>

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

/// One histogram for each WaitKind, since the start of the process. Thread-safe.
class WaitHistograms {
 public:
  WaitHistograms();

  void record_wait(WaitKind kind, Duration wait);
  /// One row per kind with the count, the mean, the maximum, and the bucket bounds of the median
  /// and the p99.
  [[nodiscard]] AdminJson summarize_waits() const;
  [[nodiscard]] prometheus::ClientMetric collect_histogram(size_t kind_index) const {
    return histograms_.at(kind_index).Collect();
  }

 private:
  std::array<prometheus::Histogram, kWaitKindCount> histograms_;
  std::array<std::atomic<int64_t>, kWaitKindCount> max_nanoseconds_{};
};

/// The counters and gauges of the protocol core and its store.
std::vector<MetricSample> collect_server_metrics(const AttachedServer& attached);

/// The Prometheus text exposition format.
std::string format_metrics(const std::vector<MetricSample>& samples, const WaitHistograms& waits);

}  // namespace rangefs

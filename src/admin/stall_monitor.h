#pragma once

#include <atomic>
#include <memory>

#include "admin/health.h"

namespace rangefs {

/// Detects a store that makes no change durable, or accepts no write. Thread-safe, but only one
/// thread may take samples.
class StallMonitor {
 public:
  /// Call once in each `WaitMonitor::kSampleInterval`. `attached` is null on a standby.
  void take_sample(const AttachedServer* attached);
  void check_health(Health& health) const;

 private:
  /// Owned by the callbacks that wait in the store.
  std::weak_ptr<void> probe_;
  /// Not a time, so that a pause of the process is no stall.
  std::atomic<int> stalled_sample_count_ = 0;
};

}  // namespace rangefs

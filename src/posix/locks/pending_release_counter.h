#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace rangefs::posix {

/// Counts the closed descriptions of one file whose locks still wait for a write-back. Their
/// `close` has returned, so a new lock request must not conflict with those locks. Thread-safe.
class PendingReleaseCounter {
 public:
  [[nodiscard]] bool has_release() const { return release_count_ > 0; }
  void begin_release() { ++release_count_; }
  void end_release() {
    std::unique_lock lock(mutex_);
    if (--release_count_ > 0) return;
    const auto waiters = std::exchange(waiters_, {});
    lock.unlock();
    for (const auto& waiter : waiters) waiter();
  }
  void call_after_releases(std::function<void()> next) {
    std::unique_lock lock(mutex_);
    if (has_release()) return waiters_.push_back(std::move(next));
    lock.unlock();
    next();
  }

 private:
  std::mutex mutex_;
  std::atomic<size_t> release_count_ = 0;
  std::vector<std::function<void()>> waiters_;
};

}  // namespace rangefs::posix

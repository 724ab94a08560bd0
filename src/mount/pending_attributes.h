#pragma once

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace rangefs::mount {

/// The attributes of one file whose change may have been acknowledged before it is stable. After a
/// server crash the library repeats such a change, so whatever it could undo must wait for it.
/// Masks are of FUSE_SET_ATTR_* bits. See journal/mount-bulk-tools.md. Thread-safe.
class PendingAttributes {
 public:
  static constexpr int kAll = ~0;

  /// Returns false, and does nothing, if one of the attributes is pending or something waits.
  [[nodiscard]] bool try_begin_change(int mask) {
    const std::lock_guard lock(mutex_);
    if ((mask_ & mask) != 0 || !waiters_.empty()) return false;
    mask_ |= mask;
    return true;
  }

  void finish_change(int mask) {
    std::unique_lock lock(mutex_);
    mask_ &= ~mask;
    if (mask_ != 0) return;
    const auto waiters = std::exchange(waiters_, {});
    lock.unlock();
    for (const auto& action : waiters) action();
  }

  /// Runs `action`, on any thread, once none of the attributes in `mask` is pending.
  void call_when_stable(int mask, auto action) {
    std::unique_lock lock(mutex_);
    if ((mask_ & mask) != 0) return waiters_.push_back(std::move(action));
    lock.unlock();
    action();
  }

 private:
  std::mutex mutex_;
  int mask_ = 0;
  std::vector<std::function<void()>> waiters_;
};

}  // namespace rangefs::mount

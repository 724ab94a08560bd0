#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <utility>

namespace rangefs::mount {

/// Bounds on the kernel's copy of one file's size. The kernel uses that copy, without a request,
/// for mappings, sendfile and the offset of an append. The mount knows only bounds, because the
/// kernel discards attributes that raced with a write. See journal/mount-file-size.md. Thread-safe.
class KernelFileSize {
 public:
  /// Call before a reply that the kernel may take `size` from.
  void record_report(uint64_t size) {
    const std::lock_guard lock(mutex_);
    minimum_since_open_ = std::min(minimum_since_open_, size);
    minimum_ = std::min(minimum_, size);
    maximum_ = std::max(maximum_, size);
  }
  /// Call before the reply to a truncation, during which the kernel allows no write.
  void record_truncation(uint64_t size) {
    const std::lock_guard lock(mutex_);
    minimum_since_open_ = std::min(minimum_since_open_, size);
    minimum_ = maximum_ = size;
  }
  /// Call before the reply to a write that the kernel takes to end at `end_offset`.
  void record_write(uint64_t end_offset) {
    const std::lock_guard lock(mutex_);
    minimum_ = std::max(minimum_, end_offset);
    maximum_ = std::max(maximum_, end_offset);
  }
  /// Call when the file has no descriptor, and so no write in flight.
  void record_first_open() {
    const std::lock_guard lock(mutex_);
    minimum_since_open_ = minimum_;
  }
  /// Calls `refresh`, which returns true if the kernel has taken a size that it requested
  /// meanwhile.
  void refresh_bounds(const auto& refresh) {
    std::unique_lock lock(mutex_);
    const uint64_t minimum = std::exchange(minimum_, UINT64_MAX);
    const uint64_t maximum = std::exchange(maximum_, 0);
    ++refresh_count_;
    lock.unlock();
    const bool is_refreshed = refresh();
    lock.lock();
    --refresh_count_;
    if (is_refreshed && minimum_ <= maximum_) return;
    minimum_ = std::min(minimum_, minimum);
    maximum_ = std::max(maximum_, maximum);
  }

  [[nodiscard]] bool is_exactly(uint64_t size) const {
    const std::lock_guard lock(mutex_);
    return minimum_ == size && maximum_ == size && refresh_count_ == 0;
  }
  /// Whether the kernel's size can be at least `offset` and below `end_offset`.
  [[nodiscard]] bool may_be_within(uint64_t offset, uint64_t end_offset) const {
    const std::lock_guard lock(mutex_);
    return offset <= maximum_ && minimum_ < end_offset;
  }
  /// Whether the kernel can have chosen `offset` for an append that is in flight.
  [[nodiscard]] bool may_be_append_offset(uint64_t offset) const {
    const std::lock_guard lock(mutex_);
    return offset >= minimum_since_open_;
  }

 private:
  mutable std::mutex mutex_;
  uint64_t minimum_ = UINT64_MAX;
  uint64_t maximum_ = 0;
  uint64_t minimum_since_open_ = UINT64_MAX;
  int refresh_count_ = 0;
};

}  // namespace rangefs::mount

#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <utility>
#include <vector>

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
    std::erase(sizes_, size);
    if (sizes_.size() >= kMaxSizeCount) sizes_.erase(sizes_.begin());
    sizes_.push_back(size);
  }
  /// Call before the reply to a truncation, during which the kernel allows no write.
  void record_truncation(uint64_t size) {
    const std::lock_guard lock(mutex_);
    minimum_since_open_ = std::min(minimum_since_open_, size);
    minimum_ = maximum_ = size;
    sizes_ = {size};
    replaced_sizes_.clear();
  }
  /// Call before the reply to a write that the kernel takes to end at `end_offset`.
  void record_write(uint64_t end_offset) {
    const std::lock_guard lock(mutex_);
    minimum_ = std::max(minimum_, end_offset);
    maximum_ = std::max(maximum_, end_offset);
    if (std::erase_if(sizes_, [&](uint64_t size) { return size <= end_offset; }) > 0) {
      sizes_.push_back(end_offset);
    }
    replaced_sizes_.clear();
  }
  /// Call when the file has no descriptor, and so no write in flight.
  void record_first_open() {
    const std::lock_guard lock(mutex_);
    minimum_since_open_ = minimum_;
    if (!sizes_.empty()) sizes_ = {sizes_.back()};
  }
  /// Returns `refresh()`, which is true if the kernel has taken a size that it requested meanwhile.
  /// One call at a time.
  bool refresh_bounds(const auto& refresh) {
    std::unique_lock lock(mutex_);
    const uint64_t minimum = std::exchange(minimum_, UINT64_MAX);
    const uint64_t maximum = std::exchange(maximum_, 0);
    const std::vector<uint64_t> sizes = std::exchange(sizes_, {});
    replaced_sizes_.insert(replaced_sizes_.begin(), sizes.begin(), sizes.end());
    replaced_sizes_.resize(std::min(replaced_sizes_.size(), kMaxSizeCount));
    is_refreshing_ = true;
    lock.unlock();
    const bool is_refreshed = refresh();
    lock.lock();
    is_refreshing_ = false;
    if (is_refreshed && minimum_ <= maximum_) return true;
    minimum_ = std::min(minimum_, minimum);
    maximum_ = std::max(maximum_, maximum);
    sizes_.insert(sizes_.begin(), sizes.begin(), sizes.end());
    return is_refreshed;
  }
  /// Call while a write is unanswered, during which the kernel positions no other append.
  void forget_replaced_sizes() {
    const std::lock_guard lock(mutex_);
    replaced_sizes_.clear();
  }

  [[nodiscard]] bool is_refreshing() const {
    const std::lock_guard lock(mutex_);
    return is_refreshing_;
  }
  [[nodiscard]] bool is_exactly(uint64_t size) const {
    const std::lock_guard lock(mutex_);
    return minimum_ == size && maximum_ == size && !is_refreshing_;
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
  /// The same for the first part of an append, from the sizes themselves instead of their bounds.
  [[nodiscard]] bool may_have_been(uint64_t size) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::count(sizes_, size) + std::ranges::count(replaced_sizes_, size) > 0;
  }

 private:
  static constexpr size_t kMaxSizeCount = 64;

  mutable std::mutex mutex_;
  uint64_t minimum_ = UINT64_MAX;
  uint64_t maximum_ = 0;
  uint64_t minimum_since_open_ = UINT64_MAX;
  std::vector<uint64_t> sizes_;           // That the kernel may have, oldest first.
  std::vector<uint64_t> replaced_sizes_;  // That it may have had since the last write ended.
  bool is_refreshing_ = false;
};

}  // namespace rangefs::mount

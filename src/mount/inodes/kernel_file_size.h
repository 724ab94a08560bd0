#pragma once

#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "mount/inodes/append_offset_set.h"

namespace rangefs::mount {

/// Bounds on the kernel's copy of one file's size. The kernel uses that copy, without a request,
/// for mappings, sendfile and the offset of an append. The mount knows only bounds, because the
/// kernel discards attributes that raced with a write. See journal/design/mount/mount-file-size.md.
/// Thread-safe.
class KernelFileSize {
 public:
  /// The bytes of a page that is read now which the kernel may replace with zeros, unreported.
  struct UnstableBytes {
    uint64_t gap_offset = 0;
    uint64_t gap_end_offset = 0;
    uint64_t min_size = UINT64_MAX;

    [[nodiscard]] bool contains(uint64_t offset) const {
      return offset >= min_size || (offset >= gap_offset && offset < gap_end_offset);
    }
  };

  /// Call before a reply that the kernel may take `size` from.
  void record_report(uint64_t size) {
    const std::lock_guard lock(mutex_);
    latest_ = size;
    add_size(size);
  }
  /// Call before the reply to a page read that ends at `size`, which can only lower the kernel's.
  void record_short_read(uint64_t size) {
    const std::lock_guard lock(mutex_);
    if (size < maximum_ || is_refreshing_) add_size(size);
  }
  /// Call before a reply to SETATTR or LINK. The kernel takes `size` whenever the caller runs
  /// again, even after a newer one, and then releases the inode's lock.
  void record_forced_size(uint64_t size) {
    const std::lock_guard lock(mutex_);
    forced_size_ = size;
  }
  /// Call for a request that the kernel sends with the inode's lock, so that all earlier such calls
  /// have ended. After this one, the kernel zeroes cached bytes from its size to `gap_end_offset`.
  void record_locked_request(uint64_t gap_end_offset = 0) {
    const std::lock_guard lock(mutex_);
    if (forced_size_.value_or(latest_) != latest_) add_size(*forced_size_);
    gap_offset_ = get_min_size();
    // The kernel drops the pages that are wholly in the gap.
    const uint64_t page_mask = getpagesize() - 1;
    gap_end_offset_ = std::min(gap_end_offset, (gap_offset_ + page_mask) & ~page_mask);
    forced_size_.reset();
  }
  /// A program has stored up to `end_offset`. If that is in the gap, the extension has returned.
  void record_store(uint64_t end_offset) {
    const std::lock_guard lock(mutex_);
    if (end_offset > gap_offset_) gap_end_offset_ = 0;
  }
  /// The kernel ignores all sizes from the request of a truncation or fallocate to its reply.
  void set_resizing(bool is_resizing) {
    const std::lock_guard lock(mutex_);
    is_resizing_ = is_resizing;
  }
  /// Call before the reply to a truncation, during which the kernel allows no write.
  void record_truncation(uint64_t size) {
    const std::lock_guard lock(mutex_);
    append_offsets_.add_size(size);
    minimum_ = maximum_ = latest_ = size;
    size_before_refresh_ = size;
    forced_size_.reset();
    sizes_ = {size};
    replaced_sizes_.clear();
  }
  /// Call before the reply to a write that the kernel takes to end at `end_offset`.
  void record_write(uint64_t end_offset) {
    const std::lock_guard lock(mutex_);
    append_offsets_.record_write(end_offset);
    minimum_ = std::max(minimum_, end_offset);
    maximum_ = std::max(maximum_, end_offset);
    latest_ = std::max(latest_, end_offset);
    size_before_refresh_ = std::max(size_before_refresh_, end_offset);
    if (std::erase_if(sizes_, [&](uint64_t size) { return size <= end_offset; }) > 0) {
      sizes_.push_back(end_offset);
    }
    replaced_sizes_.clear();
  }
  /// Call when the file has no descriptor, and so no write in flight.
  void record_first_open() {
    const std::lock_guard lock(mutex_);
    append_offsets_.remove_sizes_below(minimum_);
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
    size_before_refresh_ = latest_;
    ++refresh_count_;
    lock.unlock();
    const bool is_refreshed = refresh();
    lock.lock();
    is_refreshing_ = false;
    if (is_refreshed) last_successful_refresh_ = refresh_count_;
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

  /// The size that the kernel has, or is about to take.
  [[nodiscard]] uint64_t get_latest() const {
    const std::lock_guard lock(mutex_);
    return latest_;
  }
  [[nodiscard]] UnstableBytes get_unstable_bytes() const {
    const std::lock_guard lock(mutex_);
    return {gap_offset_, gap_end_offset_, get_min_size()};
  }
  /// Whether a call that may still hold the inode's lock can restore an old size or zero a gap.
  [[nodiscard]] bool has_unfinished_call() const {
    const std::lock_guard lock(mutex_);
    return forced_size_.value_or(latest_) != latest_ || gap_offset_ < gap_end_offset_;
  }
  /// The number of refreshes that have begun.
  [[nodiscard]] uint64_t get_refresh_count() const {
    const std::lock_guard lock(mutex_);
    return refresh_count_;
  }
  /// Whether a refresh that began after `get_refresh_count` returned `count` has succeeded.
  [[nodiscard]] bool has_refreshed_after(uint64_t count) const {
    const std::lock_guard lock(mutex_);
    return last_successful_refresh_ > count;
  }
  [[nodiscard]] bool is_refreshing() const {
    const std::lock_guard lock(mutex_);
    return is_refreshing_;
  }
  [[nodiscard]] bool is_resizing() const {
    const std::lock_guard lock(mutex_);
    return is_resizing_;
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
    return append_offsets_.may_contain(offset);
  }
  /// The same for the first part of an append, from the sizes themselves instead of their bounds.
  [[nodiscard]] bool may_have_been(uint64_t size) const {
    const std::lock_guard lock(mutex_);
    return std::ranges::count(sizes_, size) + std::ranges::count(replaced_sizes_, size) > 0;
  }

 private:
  static constexpr size_t kMaxSizeCount = 64;

  void add_size(uint64_t size) {
    append_offsets_.add_size(size);
    minimum_ = std::min(minimum_, size);
    maximum_ = std::max(maximum_, size);
    std::erase(sizes_, size);
    if (sizes_.size() >= kMaxSizeCount) sizes_.erase(sizes_.begin());
    sizes_.push_back(size);
  }
  [[nodiscard]] uint64_t get_min_size() const {
    return std::min(latest_, is_refreshing_ ? size_before_refresh_ : latest_);
  }

  mutable std::mutex mutex_;
  uint64_t latest_ = 0;
  uint64_t size_before_refresh_ = 0;
  uint64_t refresh_count_ = 0;
  uint64_t last_successful_refresh_ = 0;
  std::optional<uint64_t> forced_size_;
  uint64_t gap_offset_ = 0;
  uint64_t gap_end_offset_ = 0;
  uint64_t minimum_ = UINT64_MAX;
  uint64_t maximum_ = 0;
  AppendOffsetSet append_offsets_;
  std::vector<uint64_t> sizes_;           // That the kernel may have, oldest first.
  std::vector<uint64_t> replaced_sizes_;  // That it may have had since the last write ended.
  bool is_refreshing_ = false;
  bool is_resizing_ = false;
};

}  // namespace rangefs::mount

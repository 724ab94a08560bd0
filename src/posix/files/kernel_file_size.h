#pragma once

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>

#include "posix/files/size_set.h"

namespace rangefs::posix {

/// The values that the kernel's copy of one file's size can have. The kernel uses that copy,
/// without a request, for mappings, sendfile and the offset of an append. The mount knows only a
/// set, because the kernel discards attributes that raced with a write.
///
/// An append holds the inode's lock from the choice of its offset to its end. So a size that a
/// refresh has replaced can still be an append's offset, until another call has held that lock.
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
  void record_report(uint64_t size);
  /// Call before the reply to a page read that ends at `size`, which can only lower the kernel's.
  void record_short_read(uint64_t size);
  /// Call before a reply to SETATTR or LINK. The kernel takes `size` whenever the caller runs
  /// again, even after a newer one, and then releases the inode's lock.
  void record_forced_size(uint64_t size);
  /// Call for a request that the kernel sends with the inode's lock, so that all earlier calls but
  /// writes have ended. After this one, the kernel zeroes cached bytes from its size to
  /// `gap_end_offset`.
  void record_locked_request(uint64_t gap_end_offset = 0);
  /// Call while no write can be in flight: the file has no writable descriptor, or another call has
  /// the inode's exclusive lock.
  void record_absence_of_writes();
  /// Call for a WRITE request, and the other one before its reply, or after it if `is_abandoned`.
  void begin_write();
  void end_write(bool is_abandoned);
  /// Call before the reply to a write or fallocate that the kernel takes to end at `end_offset`,
  /// and after `end_write`. If `may_be_append`, its call can have a next part at that offset.
  void record_write(uint64_t end_offset, bool may_be_append = false);
  /// A program has stored up to `end_offset`. If that is in the gap, the extension has returned.
  void record_store(uint64_t end_offset);
  /// The kernel ignores all sizes during a truncation or fallocate. Call for its request and reply.
  void set_resizing(bool is_resizing);
  /// Call before the reply to a truncation, during which the kernel allows no write.
  void record_truncation(uint64_t size);
  /// Returns `refresh()`, which is true if the kernel has taken a size that it requested meanwhile.
  /// One call at a time.
  bool refresh_sizes(const std::function<bool()>& refresh);

  /// The size that the kernel has, or is about to take.
  [[nodiscard]] uint64_t get_latest() const;
  [[nodiscard]] UnstableBytes get_unstable_bytes() const;
  /// Whether a call that may still hold the inode's lock can restore an old size or zero a gap.
  [[nodiscard]] bool has_unfinished_call() const;
  /// Also true if such a call has ended since the last successful refresh began. Any request with
  /// the inode's lock shows that end, at any time.
  [[nodiscard]] bool may_have_undone_refresh() const;
  /// The number of refreshes that have begun.
  [[nodiscard]] uint64_t get_refresh_count() const;
  /// Whether a refresh that began after `get_refresh_count` returned `count` has succeeded.
  [[nodiscard]] bool has_refreshed_after(uint64_t count) const;
  [[nodiscard]] bool is_refreshing() const;
  [[nodiscard]] bool is_resizing() const;
  /// Also true after the reply, until another request shows that its caller has run.
  [[nodiscard]] bool may_be_resizing() const;
  [[nodiscard]] bool has_unanswered_write() const;
  [[nodiscard]] bool is_exactly(uint64_t size) const;
  /// Whether the kernel's size can be at least `offset` and below `end_offset`.
  [[nodiscard]] bool may_be_within(uint64_t offset, uint64_t end_offset) const;
  /// Whether the call that holds the inode's lock can have seen `size` as the kernel's.
  [[nodiscard]] bool may_have_been(uint64_t size) const;
  /// Whether the kernel can have chosen `offset` for a part of an append that is in flight.
  [[nodiscard]] bool may_be_append_offset(uint64_t offset) const;
  /// Whether a replaced size remains, and no pending reply will remove it.
  [[nodiscard]] bool needs_barrier() const;

 private:
  // These require `mutex_`.
  void add_size(uint64_t size);
  [[nodiscard]] uint64_t get_min_size() const;
  [[nodiscard]] bool can_call_undo_refresh() const;

  mutable std::mutex mutex_;
  uint64_t latest_ = 0;
  uint64_t size_before_refresh_ = 0;
  uint64_t refresh_count_ = 0;
  uint64_t last_successful_refresh_ = 0;
  uint64_t first_lasting_refresh_ = 0;  // A call can have undone the earlier ones.
  std::optional<uint64_t> forced_size_;
  uint64_t gap_offset_ = 0;
  uint64_t gap_end_offset_ = 0;
  SizeSet sizes_;
  SizeSet refreshed_sizes_;  // Those of them that are from the running refresh.
  SizeSet replaced_sizes_;
  // The kernel raises its size to a write's end whenever the caller runs again.
  SizeSet write_end_offsets_;
  std::optional<uint64_t> next_part_offset_;
  size_t unanswered_write_count_ = 0;
  bool is_refreshing_ = false;
  bool is_resizing_ = false;
  bool may_be_resizing_ = false;
};

}  // namespace rangefs::posix

#include "storage/apply/space_monitor.h"

#include <spdlog/spdlog.h>

namespace rangefs {
namespace {

/// For the pool's next file, and for a new file of checkpoint records.
constexpr uint64_t kMinAvailableFileCount = 16;

/// Overwrites may take this fraction of the used blocks beyond the limit for growth: a file's index
/// keeps the blocks that its newest pointers replace. See journal/design/storage/quotas.md.
constexpr uint64_t kUsedBytesPerOverwriteByte = 32;

constexpr uint64_t subtract_saturating(uint64_t left, uint64_t right) {
  return left - std::min(left, right);
}

/// A change of a few bytes takes a new block, and may take a new index node.
uint64_t estimate_pool_bytes(const Operation& operation) {
  if (operation.kind == OperationKind::kWrite) {
    const uint64_t block_count =
        BlockRange::cover_extent({operation.offset, operation.bytes.size()}).get_count();
    return (block_count + FileData::count_included_nodes(block_count)) * kBlockSize;
  }
  // Each end of the range that is inside the file takes a block and the nodes above it.
  const uint64_t end_count =
      (operation.offset > 0 ? 1 : 0) + (operation.kind == OperationKind::kDeallocate ? 1 : 0);
  return (1 + end_count * (1 + kMaxTreeLevel)) * kBlockSize;
}

}  // namespace

void SpaceMonitor::add_pending_operation(const Operation& operation) {
  pending_bytes_ += estimate_pool_bytes(operation);
}

void SpaceMonitor::remove_pending_operation(const Operation& operation) {
  if ((pending_bytes_ -= estimate_pool_bytes(operation)) == 0) pending_growth_bytes_ = 0;
}

void SpaceMonitor::add_pending_row(LogPosition position, uint64_t size) {
  // In a record of changes, and in the full record: see `get_checkpoint_headroom`.
  const uint64_t byte_count = 2 * size;
  const std::lock_guard lock{row_mutex_};
  pending_rows_.push_back({position, byte_count});
  pending_row_bytes_ += byte_count;
}

void SpaceMonitor::remove_pending_rows(LogPosition position) {
  const std::lock_guard lock{row_mutex_};
  for (; !pending_rows_.empty() && pending_rows_.front().position <= position;
       pending_rows_.pop_front()) {
    pending_row_bytes_ -= pending_rows_.front().byte_count;
  }
}

uint64_t SpaceMonitor::reserve_merge_space() {
  const uint64_t byte_count =
      subtract_saturating(usable_bytes_, pending_bytes_ + reserve_bytes_ / 4) / 2;
  pending_bytes_ += byte_count;
  return byte_count;
}

uint64_t SpaceMonitor::get_max_rewrite_bytes() const {
  return std::max(
      reserve_bytes_ / 4,
      subtract_saturating(unallocated_bytes_, get_checkpoint_headroom() + reserve_bytes_ / 2) / 2);
}

uint64_t SpaceMonitor::get_checkpoint_headroom() const {
  const uint64_t last_bytes = state_.counters.full_record_bytes;
  return 2 * last_bytes + 2 * std::max(last_bytes, state_.counters.next_full_record_bytes.load());
}

bool SpaceMonitor::is_file_system_full() const {
  return unallocated_bytes_ <
         (is_reserve_missing_ ? 2 : 1) * reserve_bytes_ + get_checkpoint_headroom();
}

void SpaceMonitor::refresh_space(bool is_between_batches) {
  const std::lock_guard lock{mutex_};
  Disk& disk = state_.disk;
  const bool has_queued_erasures = state_.counters.has_queued_erasures;  // Before the counts.
  if (has_queued_erasures) awaits_erasures_ = true;
  const uint64_t pool_free_bytes = state_.counters.free_bytes;
  uint64_t unused_bytes = state_.counters.unused_bytes;
  auto space = disk.query_space();
  // After a restart the reserve usually exists, and takes no further space. One that was released
  // stays so until the failed write has succeeded.
  if (!has_reserve_ ||
      (space && !*has_reserve_ && error_count_ == 0 && space->available_bytes >= reserve_bytes_ &&
       space->available_bytes + pool_free_bytes >= 2 * reserve_bytes_)) {
    has_reserve_ = disk.resize_reserve(reserve_bytes_).has_value();
    space = disk.query_space();
  }
  is_reserve_missing_ = !*has_reserve_;
  if (space) {
    total_bytes_ = space->total_bytes;
    unallocated_bytes_ = space->available_bytes;
    available_file_count_ = space->available_file_count;
  }
  const uint64_t growth_bytes = subtract_saturating(unallocated_bytes_, get_checkpoint_headroom());
  spare_bytes_ = subtract_saturating(growth_bytes + pool_free_bytes, reserve_bytes_);
  // The pool may have taken or returned space during the query.
  unused_bytes = std::max(unused_bytes, state_.counters.unused_bytes.load());
  const uint64_t used_bytes = state_.counters.used_bytes;
  // During a batch, its blocks count as used before the file system has allocated them.
  if (is_between_batches || pending_bytes_ == 0 || is_stalled()) {
    capacity_bytes_ = subtract_saturating(used_bytes + growth_bytes + unused_bytes,
                                          (is_reserve_missing_ ? 2 : 1) * reserve_bytes_);
  }
  const uint64_t disk_bytes = subtract_saturating(growth_bytes + unused_bytes, reserve_bytes_);
  const uint64_t permitted_bytes = subtract_saturating(limit_bytes_, used_bytes);
  const uint64_t usable_bytes = growth_bytes + pool_free_bytes;
  usable_bytes_ =
      std::min(usable_bytes, std::min(usable_bytes, permitted_bytes) + reserve_bytes_ / 2);
  // For the sake of sequential writes, the pool takes at most half of the space that is free.
  state_.counters.may_grow_pool = growth_bytes >= std::max(pool_free_bytes, 4 * reserve_bytes_);
  const bool is_disk_full = error_count_ > 0 || !*has_reserve_ || disk_bytes == 0 ||
                            available_file_count_ < kMinAvailableFileCount;
  const bool is_out_of_space = is_disk_full || permitted_bytes == 0;
  const uint64_t overwrite_bytes = reserve_bytes_ / 8 + used_bytes / kUsedBytesPerOverwriteByte;
  // The estimate varies by about a write while the pool is prepared. That alone must not end a
  // refusal, because the next write would begin it again.
  const uint64_t min_bytes = overwrite_bytes + (refuses_growth() ? reserve_bytes_ / 16 : 0);
  const uint64_t free_bytes = is_disk_full ? 0 : std::min(disk_bytes, permitted_bytes);
  const uint64_t available_bytes = free_bytes > min_bytes ? free_bytes - overwrite_bytes : 0;
  is_at_limit_ = available_bytes == 0 && !is_disk_full && disk_bytes > min_bytes;
  const bool refused_growth = available_bytes_.exchange(available_bytes) == 0;
  awaits_erasures_ = has_queued_erasures;
  if (is_out_of_space_.exchange(is_out_of_space) != is_out_of_space) {
    log_.set_out_of_space(is_out_of_space);
  } else if (refused_growth == refuses_growth()) {
    return;
  }
  const char* const refused_writes = is_out_of_space ? "writes" : "writes other than overwrites";
  if (is_at_limit_) {
    spdlog::error("no in-sync standby has space for more than {} bytes: refusing {}",
                  limit_bytes_.load(), refused_writes);
  } else if (refuses_growth()) {
    spdlog::error("{} is out of space (available_bytes={}, available_inodes={}): refusing {}",
                  disk.get_name(), unallocated_bytes_.load(), available_file_count_.load(),
                  refused_writes);
  } else {
    spdlog::info("{} has space again: accepting writes", disk.get_name());
  }
}

bool SpaceMonitor::handle_write_error(const IoError& error) {
  if (error.kind == IoErrorKind::kWouldBlock) return false;
  if (error.kind != IoErrorKind::kNoSpace) {
    log_.report_failure(error);
    return true;
  }
  {
    const std::lock_guard lock{mutex_};
    static_cast<void>(state_.disk.resize_reserve(0));
    has_reserve_ = false;
  }
  const bool is_first_error = ++error_count_ == 1;
  refresh_space();
  return is_first_error;
}

SpaceUsage SpaceMonitor::get_space_usage() const {
  const uint64_t available_bytes = available_bytes_;
  return {.total_bytes = total_bytes_,
          .available_bytes = available_bytes,
          // A file takes no inode of the file system, and less than a block until it has data.
          .available_file_count = available_bytes / kBlockSize,
          .min_unallocated_bytes = get_checkpoint_headroom() + reserve_bytes_ / 2};
}

}  // namespace rangefs

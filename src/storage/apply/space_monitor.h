#pragma once

#include <deque>

#include "storage/apply/applied_state.h"
#include "storage/log/log_writer.h"

namespace rangefs {

/// Decides when writes are refused for lack of space. They are refused well before the disk is
/// full. If another program fills it anyway, releasing the reserve lets acknowledged writes, and
/// the deletions queued behind them, reach the block pool. Growth, which is a new file or a write
/// to a hole, is refused earlier than an overwrite, whose new block replaces another. Thread-safe.
class SpaceMonitor {
 public:
  /// `state` and `log` must outlive the monitor.
  SpaceMonitor(AppliedState& state, LogWriter& log, uint64_t reserve_bytes)
      : state_(state), log_(log), reserve_bytes_(reserve_bytes) {}

  /// Queries the disk. `is_between_batches` tells that the apply thread is not writing blocks.
  void refresh_space(bool is_between_batches = false);
  /// Takes effect at the next `refresh_space`.
  void set_pool_limit(uint64_t byte_count) { limit_bytes_ = byte_count; }
  [[nodiscard]] PoolSpace get_pool_space() const {
    return {state_.counters.used_bytes, capacity_bytes_, is_at_limit_, is_stalled()};
  }
  /// Releases the reserve if `error` is kNoSpace, and otherwise stops the store unless the error is
  /// transient. Returns whether anything changed, so that the task should be tried again at once.
  bool handle_write_error(const IoError& error);
  void handle_write_success() { error_count_ = 0; }
  /// Call when an operation on data is logged, and when it is applied and the space is refreshed.
  void add_pending_operation(const Operation& operation);
  void remove_pending_operation(const Operation& operation);
  /// Call after `add_pending_operation`, with the size of the holes that a write fills.
  void add_pending_growth(uint64_t byte_count) { pending_growth_bytes_ += byte_count; }
  /// Call when a mutation at `position` adds rows of `size` bytes, which checkpoints must hold.
  void add_pending_row(LogPosition position, uint64_t size);
  /// Call when the log is applied up to `position` and the space is refreshed.
  void remove_pending_rows(LogPosition position);
  /// Sets aside, for the index merges of one batch, half of the space that no logged operation
  /// needs. Returns its size, which `release_merge_space` must get after the next refresh.
  uint64_t reserve_merge_space();
  void release_merge_space(uint64_t byte_count) { pending_bytes_ -= byte_count; }

  /// Whether the operations that are logged but not applied may take nearly all the space for
  /// blocks. One more could then block the deletions behind it for good.
  [[nodiscard]] bool is_overcommitted() const {
    return pending_bytes_ + pending_row_bytes_ + reserve_bytes_ / 4 > usable_bytes_;
  }
  /// Whether the pool is overcommitted until those are applied, or a checkpoint or the end of a
  /// view frees blocks; or their growth may reach the space that is kept for overwrites.
  /// Once the store `is_stalled`, no wait helps: a primary refuses writes, and a standby may log.
  [[nodiscard]] bool must_writes_wait() const {
    if (is_stalled()) return false;
    return get_pending_growth() > available_bytes_ || must_rows_wait() ||
           (is_overcommitted() &&
            (pending_bytes_ > 0 || !is_out_of_space_ || state_.counters.may_have_view_blocks));
  }
  /// Whether the rows that are not applied may take the rest of the space for growth.
  [[nodiscard]] bool must_rows_wait() const {
    return pending_row_bytes_ > 0 && !refuses_growth() &&
           pending_row_bytes_ + get_pending_growth() > available_bytes_;
  }
  [[nodiscard]] bool refuses_growth() const { return available_bytes_ == 0; }
  /// Whether the available space lacks the blocks that queued erasures are about to free. Read it
  /// before `refuses_growth` too: a refresh sets it before that, and clears it afterwards.
  [[nodiscard]] bool awaits_erasures() const { return awaits_erasures_; }
  [[nodiscard]] bool is_out_of_space() const { return is_out_of_space_; }
  /// Whether a write has failed even without the reserve.
  [[nodiscard]] bool is_stalled() const { return error_count_ > 1; }
  /// What the file system has free.
  [[nodiscard]] uint64_t get_unallocated_bytes() const { return unallocated_bytes_; }
  /// How much more can be stored without the blocks that the next checkpoint frees.
  [[nodiscard]] uint64_t get_spare_bytes() const { return spare_bytes_; }
  /// Whether the file system has too little left for checkpoints and the reserve.
  [[nodiscard]] bool is_file_system_full() const;
  /// The size up to which a history may be rewritten.
  [[nodiscard]] uint64_t get_max_rewrite_bytes() const;
  /// As clients see it, without `file_count`.
  [[nodiscard]] SpaceUsage get_space_usage() const;

 private:
  struct PendingRow {
    LogPosition position = 0;
    uint64_t byte_count = 0;
  };

  [[nodiscard]] uint64_t get_pending_growth() const {
    return std::min<uint64_t>(pending_growth_bytes_, pending_bytes_);
  }
  /// What checkpoint records may still add, until they are compacted.
  [[nodiscard]] uint64_t get_checkpoint_headroom() const;

  AppliedState& state_;
  LogWriter& log_;
  const uint64_t reserve_bytes_;
  std::atomic<uint64_t> error_count_ = 0;  ///< Consecutive. The first one releases the reserve.
  std::atomic<bool> is_out_of_space_ = false;
  std::atomic<bool> is_reserve_missing_ = false;
  std::atomic<uint64_t> total_bytes_ = 0;
  std::atomic<uint64_t> unallocated_bytes_ = 0;
  std::atomic<uint64_t> spare_bytes_ = 0;
  std::atomic<uint64_t> available_bytes_ = UINT64_MAX;  ///< For growth, after the next checkpoint.
  std::atomic<uint64_t> usable_bytes_ = 0;              ///< For new blocks, without the reserve.
  std::atomic<uint64_t> pending_bytes_ = 0;
  std::atomic<uint64_t> pending_growth_bytes_ = 0;  ///< Since `pending_bytes_` was last 0.
  std::atomic<uint64_t> pending_row_bytes_ = 0;     ///< The sum of `pending_rows_`.
  std::atomic<uint64_t> capacity_bytes_ = 0;
  std::atomic<uint64_t> limit_bytes_ = UINT64_MAX;
  std::atomic<bool> is_at_limit_ = false;
  std::atomic<bool> awaits_erasures_ = false;
  std::atomic<uint64_t> available_file_count_ = 0;

  std::mutex mutex_;
  std::optional<bool> has_reserve_;  ///< Unknown until the first attempt to allocate it.
  std::mutex row_mutex_;             ///< Unlike `mutex_`, never held during I/O.
  std::deque<PendingRow> pending_rows_;
};

}  // namespace rangefs

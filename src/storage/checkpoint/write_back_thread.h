#pragma once

#include "storage/log/log_writer.h"
#include "storage/worker.h"

namespace rangefs {

/// Writes applied blocks to the device in their order, and keeps writers within a fixed window of
/// the log ahead of that. Thread-safe. See journal/design/storage/checkpoints-behind-a-backlog.md.
class WriteBackThread {
 public:
  /// The log between the starts of two checkpoints, unless the first one takes longer.
  static uint64_t get_checkpoint_interval(uint64_t capacity);
  /// How far writers may be ahead of writeback in a log of `capacity` bytes.
  static uint64_t get_window_size(uint64_t capacity);

  /// The references must outlive it. `log` must have been replayed. Without threads, nothing is
  /// written back, and only the space in the log limits writers.
  WriteBackThread(Disk& disk, LogWriter& log, bool has_threads);

  /// Call after frames were applied.
  void wake_if_due(const LogProgress& progress);
  /// Blocks until the blocks of the applied frames before `log_offset` are written back, or until
  /// `cancel_write_back`. One call at a time.
  void wait_for_blocks(uint64_t log_offset);
  /// Call after a checkpoint.
  void update_write_limit();
  /// Leaves the remaining blocks unwritten, for good.
  void cancel_write_back() { is_cancelled_ = true; }
  [[nodiscard]] bool is_cancelled() const { return is_cancelled_; }

 private:
  [[nodiscard]] bool is_due(const LogProgress& progress) const;
  bool run_step();

  Disk& disk_;
  LogWriter& log_;
  const bool has_threads_;
  /// An estimate while a step is in progress.
  std::atomic<uint64_t> written_back_offset_;
  std::atomic<uint64_t> awaited_offset_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex limit_mutex_;  ///< Keeps an older limit from replacing a newer one.
  Worker worker_;
};

}  // namespace rangefs

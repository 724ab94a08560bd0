#pragma once

#include "storage/apply/applied_state.h"
#include "storage/worker.h"

namespace rangefs {

/// Implements `Store::prefetch_range`. Small reads that arrive together share one thread, which
/// keeps all of them in flight: a thread for each would take the CPUs from the event loops.
/// Thread-safe.
class ReadPrefetcher {
 public:
  struct Read {
    FileId file_id = 0;
    DataExtent extent;
    std::function<void(bool has_failed)> callback;
  };
  /// See `DataReader::load_range`.
  using RangeLoader = std::function<bool(FileId, uint64_t offset, size_t length)>;

  /// `state` must outlive the prefetcher.
  ReadPrefetcher(AppliedState& state, RangeLoader load_range, bool has_threads);

  void queue_read(Read read);
  /// Those whose callback has not run yet.
  [[nodiscard]] size_t get_read_count() const { return read_count_; }
  /// See TaskQueue.
  bool run_task() { return queue_.run_task(); }
  void stop() { queue_.stop(); }

 private:
  /// For a read that is large, or may need a repair.
  void queue_single_read(Read read);
  void load_batch(std::span<Read> reads);
  void complete_read(const Read& read, bool has_failed);

  AppliedState& state_;
  const RangeLoader load_range_;
  const bool has_threads_;
  std::atomic<size_t> read_count_ = 0;
  std::mutex mutex_;
  /// Takes new reads. Its task owns it. Guarded by `mutex_`.
  std::weak_ptr<std::vector<Read>> open_batch_;
  std::atomic<size_t> batch_count_ = 0;  ///< Queued or running.
  TaskQueue queue_;
};

}  // namespace rangefs

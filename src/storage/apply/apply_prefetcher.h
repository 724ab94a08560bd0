#pragma once

#include <future>

#include "storage/apply/applied_state.h"
#include "storage/log/log_writer.h"
#include "storage/worker.h"

namespace rangefs {

/// Loads into the page cache what the application of logged writes is going to read: the blocks
/// that they change in part, and the index nodes into which their pointers move. The apply thread
/// would wait for each of these in turn. Not thread-safe.
class ApplyPrefetcher {
 public:
  /// The references must outlive the prefetcher. Without threads, the caller does the reads.
  ApplyPrefetcher(AppliedState& state, LogWriter& log, bool has_threads);

  /// Starts the reads for the next unapplied frames, and waits for those of the next batch. Returns
  /// the size of that batch. Reads nothing unless a read has recently waited for the device.
  size_t prefetch_batch();

 private:
  /// For the frames from `start_offset_` on, which it advances.
  void start_reads();

  AppliedState& state_;
  LogWriter& log_;
  const bool has_threads_;
  uint64_t cold_read_count_ = 0;
  /// Log offsets: the frames between them are to be prefetched.
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;
  /// By the log offset of their first frame. Each tells whether it had to wait for the device.
  std::deque<std::pair<uint64_t, std::future<bool>>> tasks_;
  TaskQueue queue_;
};

}  // namespace rangefs

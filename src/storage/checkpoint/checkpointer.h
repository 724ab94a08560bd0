#pragma once

#include "storage/apply/space_monitor.h"
#include "storage/checkpoint/compactor.h"
#include "storage/checkpoint/write_limit.h"
#include "storage/worker.h"

namespace rangefs {

/// Writes applied blocks to the device, commits checkpoints, and limits writers to the pace of
/// both. See journal/design/storage/checkpoint-latency.md and
/// journal/design/storage/write-throttling.md.
class Checkpointer {
 public:
  /// A checkpoint that is encoded after the request, and is at or after `log_offset`.
  struct Request {
    uint64_t checkpoint_count = 0;
    uint64_t log_offset = 0;
  };

  /// The references must outlive the checkpointer. `log` must have been replayed.
  Checkpointer(AppliedState& state, LogWriter& log, SpaceMonitor& space, bool has_threads);

  // Tasks. Each returns whether there was anything to do. Not thread-safe.

  /// Writes a checkpoint if one is due.
  bool run_checkpoint();
  /// Takes one step of a compaction of the checkpoint records, if one has started.
  bool run_compaction();
  /// That, and a checkpoint or writeback, whichever is more urgent.
  bool run_step();

  // Thread-safe.

  /// Requests a checkpoint of what is applied now. It waits until its position is committed.
  Request request_checkpoint();
  /// Requests a checkpoint of every mutation so far, committed or not.
  Request force_checkpoint();
  [[nodiscard]] bool is_complete(const Request& request);
  /// Whether `run_step` has work.
  [[nodiscard]] bool has_work();

 private:
  [[nodiscard]] bool is_complete(const Request& request, const LogProgress& progress) const;
  [[nodiscard]] bool is_requested(const LogProgress& progress);
  [[nodiscard]] bool is_checkpoint_due(const LogProgress& progress);
  [[nodiscard]] bool may_commit();
  void update_write_limit();
  void write_back_blocks();
  /// The log that is applied, but whose blocks are not written back.
  [[nodiscard]] uint64_t get_backlog_size();
  /// Runs `task`, which must not use the write limit, while another thread continues the writeback.
  template <typename Task>
  auto run_beside_write_back(const Task& task);
  void handle_compaction_result(const IoResult<>& result);
  /// Encodes `pending_checkpoint_`, and syncs its blocks.
  IoResult<> prepare_checkpoint();

  AppliedState& state_;
  LogWriter& log_;
  SpaceMonitor& space_;
  const bool has_threads_;
  /// Kept for a retry if the disk is full or its position is not committed.
  std::optional<AppliedState::Checkpoint> pending_checkpoint_;
  std::atomic<bool> is_committing_ = false;
  /// An estimate while writeback is in progress.
  std::atomic<uint64_t> written_back_offset_;
  Compactor compactor_;
  WriteLimit write_limit_;
  std::optional<TimePoint> idle_start_time_;

  std::mutex request_mutex_;
  Request request_;
  Request forced_request_;
  TaskQueue write_back_queue_;
};

}  // namespace rangefs

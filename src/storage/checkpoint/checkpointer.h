#pragma once

#include "storage/apply/space_monitor.h"
#include "storage/checkpoint/compactor.h"
#include "storage/checkpoint/write_back_thread.h"

namespace rangefs {

/// Commits checkpoints, each once its blocks are written back. See
/// journal/design/storage/checkpoints-behind-a-backlog.md.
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
  /// That, and a checkpoint unless the compaction is behind.
  bool run_step();

  // Thread-safe.

  /// Requests a checkpoint of what is applied now. It waits until its position is committed.
  Request request_checkpoint();
  /// Requests a checkpoint of every mutation so far, committed or not.
  Request force_checkpoint();
  [[nodiscard]] bool is_complete(const Request& request);
  /// Call after blocks were written. Wakes the writeback, and returns whether `run_step` has work.
  [[nodiscard]] bool handle_written_blocks();
  /// Abandons the writeback, a checkpoint that waits for it, and all later ones. The log has those
  /// changes.
  void cancel_checkpoints() { write_back_.cancel_write_back(); }
  [[nodiscard]] bool is_cancelled() const { return write_back_.is_cancelled(); }

 private:
  [[nodiscard]] bool is_complete(const Request& request, const LogProgress& progress) const;
  [[nodiscard]] bool is_requested(const LogProgress& progress);
  [[nodiscard]] bool is_checkpoint_due(const LogProgress& progress);
  [[nodiscard]] bool may_commit();
  void handle_compaction_result(const IoResult<>& result);
  /// Encodes `pending_checkpoint_`, and syncs its blocks unless `is_cancelled`.
  IoResult<> prepare_checkpoint();

  AppliedState& state_;
  LogWriter& log_;
  SpaceMonitor& space_;
  /// Kept for a retry if the disk is full or its position is not committed.
  std::optional<AppliedState::Checkpoint> pending_checkpoint_;
  std::atomic<bool> is_committing_ = false;
  Compactor compactor_;

  std::mutex request_mutex_;
  Request request_;
  Request forced_request_;
  WriteBackThread write_back_;
};

}  // namespace rangefs

#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Moves the old versions that named snapshots need from memory to the VersionArchive, and back
/// once those snapshots are deleted. Each move is atomic in a checkpoint. Reads without the state's
/// mutex. Each step returns whether there was anything to do. Not thread-safe.
class VersionArchiver {
 public:
  /// `state` must outlive the archiver. See `StoreOptions::archive_threshold`.
  VersionArchiver(AppliedState& state, uint64_t threshold) : state_(state), threshold_(threshold) {}

  /// Archives the versions of a few files.
  bool archive_versions();
  /// Takes the versions that no named snapshot needs out of one file's history.
  /// A history that is unreadable, or whose replacement exceeds `max_bytes`, is tried again later.
  bool sweep_history(uint64_t max_bytes);
  /// Old versions in memory for each current one, rounded down, as of the last `archive_versions`.
  /// It rises only after a new snapshot: without one, the backlog is bounded.
  [[nodiscard]] uint64_t get_backlog_ratio() const { return backlog_ratio_; }

 private:
  struct Move {
    FileId file_id = 0;
    SharedHistoryHead head;
    FileHistory versions;
    IoResult<VersionArchive::Append> append;
  };

  // Hold the state's mutex.
  [[nodiscard]] FileHistory list_archivable_versions(FileId file_id,
                                                     const PinnedPositions& pins) const;
  std::vector<Move> plan_moves(const PinnedPositions& pins);
  /// Returns false if it must be repeated at once, because the history has changed meanwhile.
  bool sweep_file(std::unique_lock<std::mutex>& lock, FileId file_id, uint64_t max_bytes);
  bool retry_postponed_sweep(std::unique_lock<std::mutex>& lock, uint64_t max_bytes);

  AppliedState& state_;
  const uint64_t threshold_;
  FileId next_file_id_ = UINT64_MAX;  ///< UINT64_MAX between passes.
  uint64_t preserved_count_ = 0;      ///< At the start of the latest pass.
  uint64_t backlog_ratio_ = 0;
  FileId retried_file_id_ = 0;
  uint64_t retry_delay_ = 0;           ///< In calls of `retry_postponed_sweep`.
  LogPosition snapshot_position_ = 0;  ///< Of the newest snapshot at the latest step.
};

}  // namespace rangefs

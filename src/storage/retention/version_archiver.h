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
  bool sweep_history();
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

  AppliedState& state_;
  const uint64_t threshold_;
  FileId next_file_id_ = UINT64_MAX;  ///< UINT64_MAX between passes.
  uint64_t preserved_count_ = 0;      ///< At the start of the latest pass.
  uint64_t backlog_ratio_ = 0;
  LogPosition snapshot_position_ = 0;  ///< Of the newest snapshot at the latest step.
};

}  // namespace rangefs

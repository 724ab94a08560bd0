#pragma once

#include "storage/snapshot/pinned_view.h"
#include "storage/snapshot/replica_format.h"

namespace rangefs {

/// Decides what a replica needs of each file, from its manifest. Not thread-safe.
class CopyPlan {
 public:
  struct Version {
    LogPosition start_position = 0;
    /// The receiver has the data of this position. Nothing if it has none.
    std::optional<LogPosition> base_position;
    /// Below this block, it has the data of `resume_position` instead.
    uint64_t resume_index = 0;
    LogPosition resume_position = 0;
  };

  struct File {
    bool is_discarded = false;  ///< What the receiver has is of no use.
    std::vector<Version> versions;
    std::optional<LogPosition> erase_position;
  };

  /// Pins the applied position and its named snapshots. Hold the state's mutex.
  CopyPlan(AppliedState& state, Repairer& repairer);

  IoResult<> load_manifest(std::string_view manifest);

  [[nodiscard]] const PinnedView& get_view() const { return *views_.front(); }
  [[nodiscard]] const std::vector<LogPosition>& get_snapshot_positions() const {
    return snapshot_positions_;
  }
  /// Whether the view or one of its snapshots has that version of a row or of a file's data.
  [[nodiscard]] bool has_version(const VersionKey& key, LogPosition start_position) const {
    return pins_.needs_version(key, start_position);
  }
  /// Ascending: the files that have data here or on the receiver. Locks the state.
  [[nodiscard]] std::vector<FileId> list_files() const;
  /// Locks the state.
  [[nodiscard]] IoResult<File> plan_file(FileId file_id) const;

 private:
  struct OwnVersion {
    LogPosition start_position = 0;
    LogPosition end_position = 0;
    LogPosition tracked_position = 0;
  };

  [[nodiscard]] IoResult<std::vector<OwnVersion>> list_own_versions(FileId file_id) const;
  /// Nothing if the receiver's data is of no use.
  [[nodiscard]] std::optional<std::vector<Version>> plan_changes(
      const ManifestEntry& entry, std::span<const OwnVersion> versions) const;

  AppliedState& state_;
  std::vector<std::unique_ptr<PinnedView>> views_;
  std::vector<LogPosition> snapshot_positions_;
  PinnedPositions pins_;
  ManifestHeader receiver_;
  absl::btree_map<FileId, ManifestEntry> receiver_files_;
  /// The receiver has not preserved what this snapshot, which it lacks, needs.
  LogPosition first_missing_snapshot_ = kCurrentPosition;
};

}  // namespace rangefs

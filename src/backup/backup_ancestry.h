#pragma once

#include "backup/backup_file.h"

namespace rangefs {

/// A running backup locks this byte of the file that it will replace. See presence_lock.h.
inline constexpr off_t kReplacementLockOffset = INT64_MAX - 1;

/// What the file system shows of the chain of a backup.
struct BackupAncestry {
  /// The backup and the bases that were found, newest first.
  std::vector<BackupHeader> headers;
  /// Of those that are regular files, by backup ID.
  absl::btree_map<uint64_t, std::string> paths;
  /// That of the last of `headers`.
  BackupLineage lineage;
  /// Why the chain certainly cannot be restored. Empty if it is complete, or if a base is merely
  /// absent: that may have been moved or compressed.
  std::string defect;

  [[nodiscard]] bool reaches_full_backup() const { return headers.back().base_backup_id == 0; }
  [[nodiscard]] bool includes(const BackupHeader& backup) const;
  /// Fails if another backup has replaced one of `paths` since the trace, or is about to.
  [[nodiscard]] IoResult<> check_not_replaced() const;
};

/// Looks for each base at the path that its increment records, and then beside that increment.
/// Verifies the contents of the bases, up to the first defect, but not those of `backup`.
/// Precondition: `backup` has a header.
BackupAncestry trace_ancestry(const BackupFile& backup);

/// The path of an increment in `directory` that needs `base` and is later than `position`.
std::optional<std::string> find_later_increment(const std::filesystem::path& directory,
                                                const BackupHeader& base, LogPosition position);

/// Reads the rest of `backup`. Returns why it cannot be restored completely, or an empty string.
std::string find_defect(BackupFile& backup);

}  // namespace rangefs

#pragma once

#include "backup/backup_format.h"

namespace rangefs {

struct BackupRequest {
  std::optional<std::string> snapshot_name;  ///< Absent: the current contents.
  std::optional<BackupHeader> base;          ///< Absent: a full backup.
  BackupLineage lineage;
  std::optional<LogPosition> base_epoch_start;             ///< See kEpochStartKey.
  std::optional<EpochId> base_epoch_id;                    ///< The last one in the base.
  std::function<IoResult<>(LogPosition)> wait_for_commit;  ///< See StoreSlot::Reference.
};

using BackupSink =
    absl::FunctionRef<IoResult<>(std::string_view bytes, const SnapshotProgress& progress)>;

/// Passes a backup of one instant of `store` to `write_bytes`, piece by piece. It is a full backup
/// if that instant does not descend from the base. A block that is damaged beyond repair
/// becomes a lost range.
IoResult<> write_backup(LogStore& store, const BackupRequest& request, BackupSink write_bytes);

}  // namespace rangefs

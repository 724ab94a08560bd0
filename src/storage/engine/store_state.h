#pragma once

#include "storage/engine/file_index.h"
#include "storage/engine/quota_table.h"
#include "storage/engine/record_index.h"
#include "storage/schema/tables.h"

namespace rangefs {

/// Everything that the log determines, in memory. Only `apply_operation` changes it, whether the
/// operation comes from a checkpoint, from replay, from a primary or from a caller. The
/// exception is `quotas`, which also charges files on demand.
///
/// `files` is thread-safe. The other members are guarded by the LogWriter's mutex.
struct StoreState {
  /// Fails with kCorrupt if the operation contradicts the state.
  IoResult<> apply_operation(const Operation& operation, LogPosition position);
  /// Null if there is none.
  [[nodiscard]] const NamedSnapshot* find_snapshot(std::string_view name) const;

  FileIndex files;
  std::array<uint8_t, 16> store_id{};  ///< Constant once the store is open.
  FileId next_file_id = kRootFileId + 1;
  uint32_t lease_seconds = 0;
  absl::btree_map<uint64_t, EpochId> epoch_ids;  ///< By epoch.
  LogPosition epoch_id_position = 0;  ///< Of the last one's mutation; 0 if a checkpoint has it.
  RecordIndex records;
  std::optional<UncountedFilesRow> uncounted_files;  ///< Decoded from `records`.
  QuotaTable quotas{files};
  absl::btree_map<LogPosition, NamedSnapshot> snapshots;
  /// For each of those, an ID above that of each of its files. It ascends with the position.
  absl::btree_map<LogPosition, FileId> snapshot_end_file_ids;
  uint64_t snapshot_change_count = 0;
};

}  // namespace rangefs

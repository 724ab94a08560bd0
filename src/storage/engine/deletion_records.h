#pragma once

#include "storage/apply/applied_state.h"
#include "storage/engine/store_state.h"
#include "storage/log/log_writer.h"
#include "storage/worker.h"

namespace rangefs {

/// Keeps the last permissions of each deleted file that a named snapshot has, in a DeletedFileRow
/// and a DeletionPathRow, and erases those once no snapshot has the file.
class DeletionRecords {
 public:
  /// The references must outlive the object. `state` holds the checkpoint that `applied` holds.
  DeletionRecords(LogWriter& log, StoreState& state, const AppliedState& applied);

  /// Call with the log's lock when `file` loses its last name, `name` in `directory`. Without
  /// `has_space` the rows are small, and admit only the file's owner.
  void encode_deletion(const FileMetadata& file, const FileMetadata& directory,
                       std::string_view name, bool has_space, OperationWriter& operations) const;

  /// Runs the steps on a thread of its own, which the destructor joins.
  void start_thread();
  void request_stop() { worker_.request_stop(); }
  /// Erases a few unused rows. Returns whether there was anything to do. One thread at a time.
  bool run_step();

 private:
  /// Whether a snapshot up to `max_position` may have the file.
  [[nodiscard]] bool is_in_snapshot(FileId file_id, LogPosition max_position) const;
  void begin_sweep();
  [[nodiscard]] bool is_file_row_unused(FileId file_id);
  [[nodiscard]] bool is_path_row_unused(uint64_t path_id) const;

  LogWriter& log_;
  StoreState& state_;

  // The sweep, for the snapshots as of `swept_change_count_`.
  std::optional<uint64_t> swept_change_count_;
  std::vector<FileId> unvisited_file_ids_;
  absl::btree_set<uint64_t> unreferenced_path_ids_;
  Worker worker_;
};

}  // namespace rangefs

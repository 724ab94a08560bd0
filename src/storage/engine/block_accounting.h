#pragma once

#include "storage/engine/block_set.h"
#include "storage/engine/store_state.h"
#include "storage/log/log_writer.h"

namespace rangefs {

/// Keeps `FileMetadata::space_used` exact without reading a file's index.
///
/// A block is allocated from the write or allocation that covers it, until a truncation or
/// deallocation covers all of it. A file with both allocated blocks and holes has a SparseFileRow,
/// whose children are its BlockSet. For any other, `space_used` tells which of the two it has.
///
/// Every call except `prefetch_blocks` requires the log's lock.
class BlockAccounting {
 public:
  /// A change of the allocation of one file.
  struct Fill {
    BlockRange range;
    bool is_allocated = false;
    uint64_t changed_count = 0;
  };

  /// `state` must outlive the object.
  explicit BlockAccounting(const StoreState& state) : state_(state) {}

  /// Loads what `plan_change` reads for this block into the processor's cache.
  void prefetch_blocks(FileId file_id, uint64_t block_index) const;
  /// `range` may extend past the end of the file. For a file that is not counted yet, all blocks
  /// before the end are taken as allocated.
  [[nodiscard]] Fill plan_change(const FileMetadata& file, BlockRange range,
                                 bool is_allocated) const;
  /// Updates `file.space_used`, and encodes the rows. `file` has its new size. After a mutation
  /// with more than a write's range, call `complete_erasure`.
  void encode_change(const Fill& fill, uint64_t previous_size, FileMetadata& file,
                     OperationWriter& operations);
  /// Logs the erasure of the rows that were too many for the file's last mutation.
  void complete_erasure(LogWriter::Lock& lock, FileId file_id) const;
  /// Likewise for every file, after a crash. Must precede any `plan_change`.
  void complete_all_erasures(LogWriter::Lock& lock) const;
  void encode_deletion(FileId file_id, OperationWriter& operations) const;

  /// Starts to record the changes of a file that is not counted yet.
  void begin_count(FileId file_id);
  /// Logs that the file is counted, and so are all with lower IDs. `blocks` are those that a search
  /// since `begin_count` has found.
  void complete_count(LogWriter::Lock& lock, BlockSet blocks);

 private:
  [[nodiscard]] bool is_counted(FileId file_id) const;
  /// Null unless the file has a SparseFileRow.
  [[nodiscard]] const RecordIndex::Record* find_record(FileId file_id) const;

  const StoreState& state_;
  FileId counting_file_id_ = 0;
  std::vector<Fill> concurrent_fills_;  ///< Of that file.
};

}  // namespace rangefs

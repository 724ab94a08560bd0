#pragma once

#include <deque>
#include <mutex>

#include "storage/apply/history_format.h"
#include "storage/blocks/block_writer.h"

namespace rangefs {

/// All that memory and checkpoints hold of a file's history, however long that is.
struct HistoryHead {
  BlockMap blocks;  ///< Of the records, in the history files.
  uint64_t size = 0;
  uint64_t tail_offset = 0;      ///< The records from here on depend on no earlier one.
  uint64_t row_offset = 0;       ///< The rows before this offset are discarded.
  LogPosition end_position = 0;  ///< No version is visible from here on.
  /// Of the newest block map. `map_end_position` is 0 if there is none.
  LogPosition map_start_position = 0;
  LogPosition map_end_position = 0;
  uint32_t map_root_level = 1;
  BlockPointer map_root;
};

using SharedHistoryHead = std::shared_ptr<const HistoryHead>;
using SharedHistory = std::shared_ptr<const FileHistory>;

inline uint64_t estimate_encoded_size(const SharedHistoryHead& head) {
  return head ? sizeof(HistoryHead) + sizeof(BlockEntry) : 0;
}

/// Keeps old versions on the disk, as one append-only history for each file. Its blocks are
/// verified and never overwritten, like those of the pool. Hold the mutex of the AppliedState,
/// except where noted.
class VersionArchive {
 public:
  using Heads = VersionTable<SharedHistoryHead>;

  /// The new end of a history.
  struct Append {
    HistoryHead head;
    uint64_t first_index = 0;  ///< Of the block at which `bytes` start.
    XdrWriter bytes;
    bool is_replacement = false;
  };

  /// The progress of the search for versions that deleted snapshots have left.
  struct Sweep {
    FileId next_file_id = 0;  ///< 0 between passes.
    bool is_due = false;      ///< Whether another pass must start.
  };

  explicit VersionArchive(Disk& disk);

  [[nodiscard]] const Heads& get_heads() const { return heads_; }
  /// Null if the file has no history.
  [[nodiscard]] SharedHistoryHead find_head(FileId file_id) const;
  /// The file's archived versions in key order, as of the return; none if all of them end by
  /// `min_position`. Never null. Releases `lock`, if that is given, while it reads.
  IoResult<SharedHistory> load_local_history(FileId file_id, std::unique_lock<std::mutex>* lock,
                                             LogPosition min_position = 0);
  /// The same, but calls `repair_history` if it is damaged.
  IoResult<SharedHistory> load_history(FileId file_id, std::unique_lock<std::mutex>& lock,
                                       LogPosition min_position = 0);

  /// Starts to read what `encode_append` needs. Thread-safe.
  void prefetch_tail(const HistoryHead& head) const;
  /// Continues `head`. If that is null, starts a new history and cannot fail. Thread-safe.
  [[nodiscard]] IoResult<Append> encode_append(FileId file_id, const SharedHistoryHead& head,
                                               const FileHistory& versions) const;
  /// Precondition: the file's head is the one that `append` continues, if it continues one.
  /// Returns false, and changes nothing, if the index of that history is unreadable.
  bool commit_append(FileId file_id, Append append);
  void erase_history(FileId file_id);
  /// Discards the rows of every history.
  void discard_rows();

  void encode_checkpoint(XdrWriter& record, CheckpointScope& scope);
  void decode_checkpoint(XdrReader& reader);

  BlockAllocator allocator;
  BlockWriter writer;
  Sweep sweep;
  /// The files that a pass had to skip, with the space that each needs; 0 after a read error. A
  /// checkpoint records them as a pass that is due.
  absl::btree_map<FileId, uint64_t> postponed_sweeps;
  /// Runs without the mutex. Set it before any thread starts.
  std::function<void(FileId)> repair_history;
  /// This file's history counts as unreadable, so that no block that it may refer to is released.
  FileId rebuilt_file_id = 0;

 private:
  /// Thread-safe.
  [[nodiscard]] IoResult<std::string> read_bytes(FileId file_id, const HistoryHead& head,
                                                 uint64_t offset) const;
  [[nodiscard]] IoResult<SharedHistory> read_history(FileId file_id, const HistoryHead& head) const;

  const BlockSource source_;
  Heads heads_;
  std::deque<std::pair<SharedHistoryHead, SharedHistory>> cache_;  ///< Most recently used first.
};

}  // namespace rangefs

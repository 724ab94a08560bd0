#pragma once

#include "storage/blocks/tree_walker.h"

namespace rangefs {

/// Reads and verifies one version of a file's data. Not thread-safe. Its arguments must outlive it.
class FileReader {
 public:
  struct Verification {
    std::vector<BlockRun> damaged_runs;
    uint64_t next_index = 0;  ///< Where to continue.
    uint64_t block_count = 0;
  };

  FileReader(const BlockSource& source, FileId file_id, const BlockMap& map)
      : source_(source), file_id_(file_id), map_(map), walker_(source, map) {}

  /// Fails unless every block that overlaps the range is intact. Bytes past the end of the file
  /// read as zeros.
  IoResult<> read_range(uint64_t offset, std::span<char> output);
  /// Reads up to `max_block_count` stored blocks of `range` that `skipped_map`, if given,
  /// does not share. Data of format version 1 counts as damaged only if it is missing or
  /// unreadable.
  Verification verify_blocks(BlockRange range, const BlockMap* skipped_map,
                             uint64_t max_block_count);
  /// The first blocks of `range` that may hold data, at most `max_block_count` of them unless one
  /// run is longer; an empty range if there are none. Whatever cannot be read counts as data.
  BlockRange find_data_blocks(BlockRange range, uint64_t max_block_count);
  /// The end of the blocks at the start of `range` that are lost or below an unreadable node.
  uint64_t find_lost_end(BlockRange range);
  /// Appends to `ranges` the blocks of `range` that may have changed after `since_position`.
  /// Beyond `max_count` ranges, the last one extends to the end of `range`. The work is
  /// proportional to `max_count`: after 16 blocks for each, a range may have twice its true length.
  void list_changed_blocks(BlockRange range, LogPosition since_position, size_t max_count,
                           std::vector<BlockRange>& ranges);

 private:
  /// Reads the kStored `runs`, consecutive ones with one request, to the addresses that
  /// `get_output` returns. `on_failure` returns whether to continue.
  void read_stored_runs(std::span<const BlockRun> runs,
                        absl::FunctionRef<char*(const BlockRun&)> get_output,
                        absl::FunctionRef<bool(const BlockRun&, const IoError&)> on_failure) const;
  IoResult<> read_blocks(BlockRange range, char* output);
  [[nodiscard]] IoResult<> read_legacy_blocks(BlockRange range, char* output) const;
  /// The first blocks of a kLegacy run that may hold data; an empty range at its end if none do.
  [[nodiscard]] BlockRange find_legacy_data_blocks(BlockRange range) const;
  /// The part of a kLegacy run that its data file is too short for.
  [[nodiscard]] BlockRange find_missing_legacy_blocks(BlockRange range) const;

  const BlockSource& source_;
  const FileId file_id_;
  const BlockMap& map_;
  TreeWalker walker_;
};

}  // namespace rangefs

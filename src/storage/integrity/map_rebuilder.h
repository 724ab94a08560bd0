#pragma once

#include "storage/integrity/repair_protocol.h"

namespace rangefs {

/// Builds the block map of a file in a named snapshot from a later version of it, and from another
/// replica's copy of the blocks that have changed since. Locks the state. Not thread-safe.
class MapRebuilder {
 public:
  /// The blocks that its response leaves out become lost.
  using BlockFetcher = absl::FunctionRef<IoResult<RepairResponse>(const RepairRequest&)>;

  struct Version {
    FileId file_id = 0;
    LogPosition start_position = 0;
    LogPosition snapshot_position = 0;
    /// The later version's blocks that have not changed after it are shared, and must stay
    /// allocated. At most `start_position`.
    LogPosition shared_position = 0;
  };

  /// Appends each block that it stores to `new_blocks`. The arguments must outlive the object.
  MapRebuilder(AppliedState& state, const Version& version, BlockFetcher fetch_blocks,
               std::vector<BlockPointer>& new_blocks)
      : state_(state), version_(version), fetch_blocks_(fetch_blocks), new_blocks_(new_blocks) {}

  /// Turns `map`, a copy of the later version, into this one.
  IoResult<> rebuild_map(BlockMap& map);

 private:
  /// `range` starts at the first block below `pointer`, and ends where fetching may stop.
  IoResult<> rebuild_subtree(BlockPointer& pointer, uint32_t level, BlockRange range);
  IoResult<> rebuild_children(IndexNode& node, uint32_t level, uint64_t first_index);
  /// The run that has the first block of `range`. Its `change` is kCurrentPosition if it is lost.
  IoResult<RepairRun> fetch_run(BlockRange range);
  IoResult<> store_block(std::span<const char> block, LogPosition change, BlockPointer& pointer);

  AppliedState& state_;
  const Version version_;
  const BlockFetcher fetch_blocks_;
  std::vector<BlockPointer>& new_blocks_;
  uint64_t response_index_ = 0;  ///< Of the first block that `response_` covers.
  RepairResponse response_;
};

}  // namespace rangefs

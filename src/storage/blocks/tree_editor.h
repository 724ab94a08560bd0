#pragma once

#include "storage/blocks/block_release.h"
#include "storage/blocks/block_writer.h"

namespace rangefs {

/// Changes a BlockMap by storing new nodes, and releases the blocks to which no version of the file
/// refers any more. Never changes a stored block. Not thread-safe.
class TreeEditor {
 public:
  /// The blocks that `fill_range` replaces.
  enum class FillScope : uint8_t { kAll, kNonHoles, kUnwritten };

  /// `is_shared` tells whether another version of the file may refer to a block. The children of a
  /// node that cannot be read become lost, and `on_lost` gets their range.
  TreeEditor(BlockWriter& writer, BlockMap& map, std::function<bool(const LocatedBlock&)> is_shared,
             std::function<void(BlockRange)> on_lost);

  /// `entries` must be ascending. See `BlockMap::is_merge_due` for `max_recent_count`.
  void put_entries(std::span<const BlockEntry> entries,
                   size_t max_recent_count = BlockMap::kMinRecentLimit);
  /// Moves the recent entries into the tree.
  void merge_recent_entries();
  /// `value` is a hole or lost.
  void fill_range(BlockRange range, const BlockPointer& value, FillScope scope);

 private:
  struct Fill {
    BlockRange range;
    BlockPointer value;
    FillScope scope;

    [[nodiscard]] bool replaces(const BlockPointer& pointer) const;
  };

  void load_node(const BlockPointer& pointer, uint32_t level, uint64_t first, IndexNode& node);
  BlockPointer store_node(IndexNode& node, LogPosition min_change = 0);
  /// For a block that has left the map. Returns whether another version keeps it.
  bool release_if_unshared(const LocatedBlock& block);
  void grow_tree(uint64_t end_index);
  /// `is_shared` is whether another version has a node above `old`.
  BlockPointer merge_subtree(const LocatedBlock& old, bool is_shared,
                             std::span<const BlockEntry> entries, LogPosition change);
  BlockPointer fill_subtree(const BlockPointer& pointer, uint32_t level, uint64_t first,
                            const Fill& fill);

  BlockWriter& writer_;
  BlockMap& map_;
  const std::function<bool(const LocatedBlock&)> is_shared_;
  const std::function<void(BlockRange)> on_lost_;
};

}  // namespace rangefs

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

  /// Gets a node that cannot be read, and returns the lost pointer that replaces its children.
  using UnreadableHandler = std::function<BlockPointer(const LocatedBlock&)>;

  /// `is_shared` tells whether another version of the file may refer to a block.
  TreeEditor(BlockWriter& writer, BlockMap& map, std::function<bool(const LocatedBlock&)> is_shared,
             UnreadableHandler on_unreadable);

  /// Reads the nodes above the block `index`, so that no edit fails to. Returns false if it cannot.
  [[nodiscard]] bool preload_path(uint64_t index);
  /// Like `put_entries`, but stores no node.
  void put_recent_entries(std::span<const BlockEntry> entries);
  /// At least the number of nodes that `merge_recent_entries` would store.
  [[nodiscard]] uint64_t count_merge_nodes() const;

  /// `entries` must be ascending.
  void put_entries(std::span<const BlockEntry> entries);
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
  const UnreadableHandler on_unreadable_;
  std::vector<std::pair<uint64_t, IndexNode>> preloaded_nodes_;  ///< With their addresses.
};

}  // namespace rangefs

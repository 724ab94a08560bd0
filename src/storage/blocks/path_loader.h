#pragma once

#include "storage/blocks/block_map.h"

namespace rangefs {

/// What remains of the path from a file's root to one of its blocks.
struct TreePath {
  BlockPointer pointer;
  uint32_t level = 0;
  uint64_t block_index = 0;
  bool includes_data = false;

  /// After `load_paths`: whether none of its blocks is lost or unreadable.
  [[nodiscard]] bool is_intact() const { return pointer.address != BlockPointer::kLost; }
};

/// The whole path to a data block.
TreePath make_data_path(const BlockMap& map, uint64_t block_index);

/// Loads the paths into the page cache, and requests one level of all of them at a time. A node
/// that consecutive paths share is read once. Returns whether any block was not cached.
bool load_paths(Disk& disk, std::span<TreePath> paths);

}  // namespace rangefs

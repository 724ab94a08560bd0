#include "storage/blocks/path_loader.h"

#include <algorithm>

#include "storage/blocks/block_source.h"

namespace rangefs {

TreePath make_data_path(const BlockMap& map, uint64_t block_index) {
  const auto entry = map.find_recent_entry(block_index);
  if (entry != map.recent_entries.end() && entry->index == block_index) {
    return {entry->pointer, 0, block_index, true};
  }
  if (block_index >= get_level_span(map.root_level)) return {};
  return {map.root, map.root_level, block_index, true};
}

bool load_paths(Disk& disk, std::span<TreePath> paths) {
  const BlockSource source{disk, ReadMode::kBlocking};
  bool is_cold = false;
  IndexNode node;
  uint64_t node_address = BlockPointer::kHole;
  // Continues a path for as long as `mode` allows. Returns whether the path has ended.
  const auto follow_path = [&](TreePath& path, ReadMode mode) {
    for (; path.pointer.is_stored(); mode = ReadMode::kCachedOnly) {
      if (std::exchange(node_address, path.pointer.address) != path.pointer.address &&
          !BlockSource{disk, mode}.read_block(path.pointer, node.get_bytes())) {
        node_address = BlockPointer::kHole;
        if (mode == ReadMode::kCachedOnly) return false;
        path.pointer.address = BlockPointer::kLost;
        break;
      }
      if (path.level == (path.includes_data ? 0 : 1)) break;
      path.pointer =
          node.get_child(path.block_index / get_level_span(--path.level) % IndexNode::kChildCount);
    }
    return true;
  };
  std::vector<TreePath*> open_paths;
  for (TreePath& path : paths) open_paths.push_back(&path);
  for (ReadMode mode = ReadMode::kCachedOnly; !open_paths.empty(); mode = ReadMode::kBlocking) {
    for (TreePath* path : std::exchange(open_paths, {})) {
      if (follow_path(*path, mode)) continue;
      source.read_ahead(open_paths.emplace_back(path)->pointer.address, 1);
      is_cold = true;
    }
    // One wait for the last request usually covers the others.
    std::ranges::reverse(open_paths);
  }
  return is_cold;
}

}  // namespace rangefs

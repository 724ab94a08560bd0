#include "storage/blocks/tree_editor.h"

#include "storage/blocks/block_release.h"

namespace rangefs {

TreeEditor::TreeEditor(BlockWriter& writer, BlockMap& map, std::vector<const BlockMap*> other_maps,
                       std::function<void(BlockRange)> on_lost)
    : writer_(writer), map_(map), kept_maps_(std::move(other_maps)), on_lost_(std::move(on_lost)) {
  kept_maps_.insert(kept_maps_.begin(), &map_);
}

bool TreeEditor::Fill::replaces(const BlockPointer& pointer) const {
  if (scope == FillScope::kUnwritten) return pointer.is_unwritten();
  return scope == FillScope::kAll || pointer.address != BlockPointer::kHole;
}

void TreeEditor::load_node(const BlockPointer& pointer, uint32_t level, uint64_t first,
                           IndexNode& node) {
  if (!pointer.is_stored()) return node.fill_children(pointer);
  if (writer_.read_block(pointer, node.get_bytes())) return;
  node.fill_children({.address = BlockPointer::kLost, .change = pointer.change});
  on_lost_({first, std::min(first + get_level_span(level), kAllBlocks.end)});
}

BlockPointer TreeEditor::store_node(IndexNode& node) {
  LogPosition change = 0;
  for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
    change = std::max(change, node.get_child(index).change);
  }
  return writer_.store_block(node.get_bytes(), change);
}

void TreeEditor::grow_tree(uint64_t end_index) {
  for (; get_level_span(map_.root_level) < end_index; ++map_.root_level) {
    if (map_.root.is_unwritten()) continue;
    IndexNode node;
    node.fill_children({});
    node.set_child(0, map_.root);
    map_.root = store_node(node);
  }
}

void TreeEditor::put_entries(std::span<const BlockEntry> entries) {
  std::vector<BlockEntry> merged_entries;
  merged_entries.reserve(entries.size() + map_.recent_entries.size());
  const auto has_lower_index = [](const BlockEntry& left, const BlockEntry& right) {
    return left.index < right.index;
  };
  std::set_union(entries.begin(), entries.end(), map_.recent_entries.begin(),
                 map_.recent_entries.end(), std::back_inserter(merged_entries), has_lower_index);
  BlockMap old_map{map_.root_level, map_.root};
  std::set_intersection(map_.recent_entries.begin(), map_.recent_entries.end(), entries.begin(),
                        entries.end(), std::back_inserter(old_map.recent_entries), has_lower_index);
  map_.recent_entries = std::move(merged_entries);
  if (!old_map.recent_entries.empty()) release_unshared_blocks(writer_, old_map, kept_maps_);
  if (map_.recent_entries.size() > BlockMap::kMaxRecentCount) merge_recent_entries();
}

void TreeEditor::merge_recent_entries() {
  const std::vector<BlockEntry> entries = std::exchange(map_.recent_entries, {});
  if (entries.empty()) return;
  grow_tree(entries.back().index + uint64_t{1});
  // Without the entries: they all stay in use.
  const BlockMap old_map = map_;
  map_.root = merge_subtree(map_.root, map_.root_level, 0, entries);
  release_unshared_blocks(writer_, old_map, kept_maps_);
}

BlockPointer TreeEditor::merge_subtree(const BlockPointer& pointer, uint32_t level, uint64_t first,
                                       std::span<const BlockEntry> entries) {
  if (level == 0) return entries.front().pointer;
  IndexNode node;
  load_node(pointer, level, first, node);
  const uint64_t span = get_level_span(level - 1);
  const auto visit_children = [&](const auto& visitor) {
    for (auto entry = entries.begin(); entry != entries.end();) {
      const size_t index = (entry->index - first) / span;
      const auto end = std::partition_point(entry, entries.end(), [&](const BlockEntry& other) {
        return other.index < first + (index + 1) * span;
      });
      visitor(index, std::span{entry, end});
      entry = end;
    }
  };
  if (level > 1) {
    visit_children([&](size_t index, auto) {
      const BlockPointer child = node.get_child(index);
      if (child.is_stored()) writer_.read_ahead(child.address, 1);
    });
  }
  visit_children([&](size_t index, std::span<const BlockEntry> child_entries) {
    node.set_child(index, merge_subtree(node.get_child(index), level - 1, first + index * span,
                                        child_entries));
  });
  return store_node(node);
}

void TreeEditor::fill_range(BlockRange range, const BlockPointer& value, FillScope scope) {
  if (range.first >= range.end) return;
  const Fill fill{range, value, scope};
  if (fill.replaces({})) grow_tree(range.end);
  const BlockMap old_map = map_;
  for (BlockEntry& entry : map_.recent_entries) {
    entry.pointer = fill_subtree(entry.pointer, 0, entry.index, fill);
  }
  map_.root = fill_subtree(map_.root, map_.root_level, 0, fill);
  release_unshared_blocks(writer_, old_map, kept_maps_);
}

BlockPointer TreeEditor::fill_subtree(const BlockPointer& pointer, uint32_t level, uint64_t first,
                                      const Fill& fill) {
  const uint64_t end = first + get_level_span(level);
  if (end <= fill.range.first || first >= fill.range.end) return pointer;
  const bool is_node = level > 0 && pointer.is_stored();
  if (fill.replaces(pointer) && first >= fill.range.first && end <= fill.range.end) {
    return fill.value;
  }
  if (!is_node && !fill.replaces(pointer)) return pointer;
  IndexNode node;
  load_node(pointer, level, first, node);
  bool has_changed = false;
  for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
    const BlockPointer child = node.get_child(index);
    const BlockPointer new_child =
        fill_subtree(child, level - 1, first + index * get_level_span(level - 1), fill);
    has_changed |= new_child != child;
    node.set_child(index, new_child);
  }
  return has_changed ? store_node(node) : pointer;
}

}  // namespace rangefs

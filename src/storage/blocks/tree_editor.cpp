#include "storage/blocks/tree_editor.h"

namespace rangefs {

TreeEditor::TreeEditor(BlockWriter& writer, BlockMap& map,
                       std::function<bool(const LocatedBlock&)> is_shared,
                       UnreadableHandler on_unreadable)
    : writer_(writer),
      map_(map),
      is_shared_(std::move(is_shared)),
      on_unreadable_(std::move(on_unreadable)) {}

bool TreeEditor::Fill::replaces(const BlockPointer& pointer) const {
  if (scope == FillScope::kUnwritten) return pointer.is_unwritten();
  return scope == FillScope::kAll || pointer.address != BlockPointer::kHole;
}

void TreeEditor::load_node(const BlockPointer& pointer, uint32_t level, uint64_t first,
                           IndexNode& node) {
  if (!pointer.is_stored()) return node.fill_children(pointer);
  for (const auto& [address, preloaded_node] : preloaded_nodes_) {
    if (address != pointer.address) continue;
    node = preloaded_node;
    return;
  }
  if (writer_.read_block(pointer, node.get_bytes())) return;
  node.fill_children(on_unreadable_({pointer, level, first}));
}

bool TreeEditor::preload_path(uint64_t index) {
  if (index >= get_level_span(map_.root_level)) return true;
  BlockPointer pointer = map_.root;
  for (uint32_t level = map_.root_level; level > 0 && pointer.is_stored(); --level) {
    IndexNode node;
    if (!writer_.read_block(pointer, node.get_bytes())) return false;
    preloaded_nodes_.emplace_back(pointer.address, node);
    pointer = node.get_child(index / get_level_span(level - 1) % IndexNode::kChildCount);
  }
  return true;
}

BlockPointer TreeEditor::store_node(IndexNode& node, LogPosition min_change) {
  LogPosition change = min_change;
  for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
    change = std::max(change, node.get_child(index).change);
  }
  return writer_.store_block(node.get_bytes(), change, BlockKind::kNode);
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

bool TreeEditor::release_if_unshared(const LocatedBlock& block) {
  if (!block.pointer.is_stored()) return false;
  if (is_shared_(block)) return true;
  writer_.release_block(block.pointer);
  return false;
}

void TreeEditor::put_entries(std::span<const BlockEntry> entries) {
  put_recent_entries(entries);
  if (map_.recent_entries.size() > BlockMap::kMinRecentLimit) merge_recent_entries();
}

void TreeEditor::put_recent_entries(std::span<const BlockEntry> entries) {
  std::vector<BlockEntry>& recent_entries = map_.recent_entries;
  recent_entries.reserve(recent_entries.size() + entries.size());
  for (const BlockEntry& entry : entries) {
    const auto old = std::ranges::lower_bound(recent_entries, entry.index, {}, &BlockEntry::index);
    if (old == recent_entries.end() || old->index != entry.index) {
      recent_entries.insert(old, entry);
    } else {
      release_if_unshared({std::exchange(old->pointer, entry.pointer), 0, entry.index});
    }
  }
}

uint64_t TreeEditor::count_merge_nodes() const {
  const std::vector<BlockEntry>& entries = map_.recent_entries;
  uint64_t count = 0;
  for (uint32_t level = 1; !entries.empty(); ++level) {
    const uint64_t span = get_level_span(level);
    uint64_t node_index = UINT64_MAX;
    for (const BlockEntry& entry : entries) {
      if (std::exchange(node_index, entry.index / span) != entry.index / span) ++count;
    }
    if (level > map_.root_level) ++count;  // By `grow_tree`.
    if (level >= map_.root_level && entries.back().index < span) break;
  }
  return count;
}

void TreeEditor::merge_recent_entries() {
  const std::vector<BlockEntry> entries = std::exchange(map_.recent_entries, {});
  if (entries.empty()) return;
  grow_tree(entries.back().index + uint64_t{1});
  // Every new node gets the latest position, which shows that no earlier version shares it.
  LogPosition change = 0;
  for (const BlockEntry& entry : entries) change = std::max(change, entry.pointer.change);
  map_.root = merge_subtree({map_.root, map_.root_level}, false, entries, change);
}

BlockPointer TreeEditor::merge_subtree(const LocatedBlock& old, bool is_shared,
                                       std::span<const BlockEntry> entries, LogPosition change) {
  const uint32_t level = old.level;
  const uint64_t first = old.first_index;
  IndexNode node;
  // Before the release: `on_unreadable_` may retain the node.
  if (level > 0) load_node(old.pointer, level, first, node);
  is_shared = is_shared || release_if_unshared(old);
  if (level == 0) return entries.front().pointer;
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
    node.set_child(index, merge_subtree({node.get_child(index), level - 1, first + index * span},
                                        is_shared, child_entries, change));
  });
  return store_node(node, change);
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
  BlockReferences kept{writer_, {&map_}};
  visit_unshared_blocks(
      writer_, old_map,
      [&](const LocatedBlock& block) { return kept.may_contain(block) || is_shared_(block); },
      [&](const BlockPointer& pointer) { writer_.release_block(pointer); });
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

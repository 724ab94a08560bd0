#include "storage/blocks/block_release.h"

namespace rangefs {
namespace {

constexpr size_t kMaxCachedNodeCount = 4096;

}  // namespace

bool visit_subtree(const BlockSource& source, const LocatedBlock& block, SharingTest is_shared,
                   absl::FunctionRef<void(const BlockPointer&)> visitor) {
  if (!block.pointer.is_stored() || is_shared(block)) return true;
  visitor(block.pointer);
  if (block.level == 0) return true;
  IndexNode node;
  if (!source.read_block(block.pointer, node.get_bytes())) return false;
  const uint64_t span = get_level_span(block.level - 1);
  const auto get_child = [&](size_t index) {
    return LocatedBlock{node.get_child(index), block.level - 1, block.first_index + index * span};
  };
  for (size_t index = 0; block.level > 1 && index < IndexNode::kChildCount; ++index) {
    const LocatedBlock child = get_child(index);
    if (child.pointer.is_stored() && !is_shared(child)) source.read_ahead(child.pointer.address, 1);
  }
  bool is_complete = true;
  for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
    is_complete &= visit_subtree(source, get_child(index), is_shared, visitor);
  }
  return is_complete;
}

const IndexNode* BlockReferences::load_node(const BlockPointer& pointer) {
  if (nodes_.size() == kMaxCachedNodeCount) nodes_.clear();
  const auto [entry, is_new] = nodes_.try_emplace(pointer.address);
  if (is_new) {
    auto node = std::make_unique_for_overwrite<IndexNode>();
    if (source_.read_block(pointer, node->get_bytes())) entry->second = std::move(node);
    has_read_all_nodes_ &= entry->second != nullptr;
  }
  return entry->second.get();
}

bool BlockReferences::may_tree_contain(const LocatedBlock& root, const LocatedBlock& block) {
  uint64_t span = get_level_span(root.level);
  if (block.first_index < root.first_index || block.first_index >= root.first_index + span)
    return false;
  BlockPointer pointer = root.pointer;
  for (uint32_t level = root.level; level > block.level; --level) {
    // A node's `change` is at least that of each pointer below it.
    if (!pointer.is_stored() || pointer.change < block.pointer.change) return false;
    const IndexNode* node = load_node(pointer);
    if (node == nullptr) return true;
    span /= IndexNode::kChildCount;
    pointer = node->get_child(block.first_index / span % IndexNode::kChildCount);
  }
  return pointer.address == block.pointer.address;
}

bool BlockReferences::may_contain(const LocatedBlock& block) {
  uint64_t root_address = BlockPointer::kHole;
  return std::ranges::any_of(maps_, [&](const BlockMap* map) {
    const auto entry = map->find_recent_entry(block.first_index);
    if (entry != map->recent_entries.end() && entry->pointer.address == block.pointer.address) {
      return true;
    }
    // Consecutive versions often have the same tree.
    return std::exchange(root_address, map->root.address) != map->root.address &&
           may_tree_contain({map->root, map->root_level}, block);
  });
}

bool visit_unshared_blocks(const BlockSource& source, const BlockMap& map, SharingTest is_shared,
                           absl::FunctionRef<void(const BlockPointer&)> visitor) {
  for (const BlockEntry& entry : map.recent_entries) {
    visit_subtree(source, {entry.pointer, 0, entry.index}, is_shared, visitor);
  }
  return visit_subtree(source, {map.root, map.root_level}, is_shared, visitor);
}

}  // namespace rangefs

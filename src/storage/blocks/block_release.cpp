#include "storage/blocks/block_release.h"

#include <absl/container/inlined_vector.h>

#include "storage/blocks/tree_walker.h"

namespace rangefs {
namespace {

/// A pointer with its level. Trees of different heights are compared as if the lower one were the
/// first child of further nodes.
struct Subtree {
  BlockPointer pointer;
  uint32_t level = 0;
};
using Subtrees = absl::InlinedVector<Subtree, 4>;

/// The children of a Subtree at `level`, read on demand.
class Children {
 public:
  Children(const Subtree& parent, uint32_t level) : parent_(parent), level_(level) {}

  [[nodiscard]] const Subtree& get_parent() const { return parent_; }

  /// Nothing if the node cannot be read.
  std::optional<Subtree> get_child(const BlockSource& source, size_t index) {
    if (parent_.level < level_) return index == 0 ? parent_ : Subtree{};
    if (!node_) {
      node_ = std::make_unique_for_overwrite<IndexNode>();
      is_readable_ = source.read_block(parent_.pointer, node_->get_bytes()).has_value();
    }
    if (!is_readable_) return std::nullopt;
    return Subtree{node_->get_child(index), level_ - 1};
  }

 private:
  Subtree parent_;
  uint32_t level_;
  std::unique_ptr<IndexNode> node_;
  bool is_readable_ = false;
};

/// A node's `change` is at least that of each block below it.
bool may_contain(const BlockPointer& node, const BlockPointer& block) {
  return node.is_stored() && node.change >= block.change;
}

class BlockReleaser {
 public:
  BlockReleaser(BlockWriter& writer, std::span<const BlockMap* const> kept_maps)
      : writer_(writer), kept_maps_(kept_maps) {}

  void release_map(const BlockMap& old_map) {
    release_recent_entries(old_map);
    uint32_t level = old_map.root_level;
    Subtrees kept_roots;
    for (const BlockMap* map : kept_maps_) {
      if (map->root.address == old_map.root.address) return;
      if (map->root.is_stored()) kept_roots.push_back({map->root, map->root_level});
      level = std::max(level, map->root_level);
    }
    if (old_map.root.is_stored()) {
      release_subtree({old_map.root, old_map.root_level}, level, 0, kept_roots);
    }
  }

 private:
  [[nodiscard]] bool is_recent_in_kept_map(uint64_t index, uint64_t address) const {
    return std::any_of(kept_maps_.begin(), kept_maps_.end(), [&](const BlockMap* map) {
      const auto entry = map->find_recent_entry(index);
      return entry != map->recent_entries.end() && entry->pointer.address == address;
    });
  }

  void release_recent_entries(const BlockMap& old_map) {
    std::vector<BlockEntry> entries;
    for (const BlockEntry& entry : old_map.recent_entries) {
      if (entry.pointer.is_stored() && !is_recent_in_kept_map(entry.index, entry.pointer.address)) {
        entries.push_back(entry);
      }
    }
    for (const BlockMap* map : kept_maps_) {
      if (entries.empty() || map->root.address == old_map.root.address) continue;
      // A tree also holds the blocks that its recent entries override.
      const BlockMap tree{map->root_level, map->root};
      TreeWalker walker{writer_, tree};
      std::erase_if(entries, [&](const BlockEntry& entry) {
        if (!may_contain(tree.root, entry.pointer)) return false;
        const BlockRun run = walker.find_run(entry.index);
        return run.kind == BlockRun::Kind::kUnreadable ||
               run.pointer.address == entry.pointer.address;
      });
    }
    for (const BlockEntry& entry : entries) writer_.release_block(entry.pointer);
  }

  /// Precondition: `old` is stored, and equals none of `kept`, which cover the same range.
  void release_subtree(const Subtree& old, uint32_t level, uint64_t first, const Subtrees& kept) {
    if (level == 0) {
      if (!is_recent_in_kept_map(first, old.pointer.address)) writer_.release_block(old.pointer);
      return;
    }
    Children old_children{old, level};
    std::vector<Children> kept_children;
    kept_children.reserve(kept.size());
    for (const Subtree& subtree : kept) kept_children.emplace_back(subtree, level);
    for (size_t index = 0; kept.empty() && level > 1 && index < IndexNode::kChildCount; ++index) {
      const auto child = old_children.get_child(writer_, index);
      if (child && child->pointer.is_stored()) writer_.read_ahead(child->pointer.address, 1);
    }
    const uint64_t span = get_level_span(level - 1);
    for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
      const auto child = old_children.get_child(writer_, index);
      if (!child || !child->pointer.is_stored()) continue;
      Subtrees others;
      const auto may_share_child = [&](Children& children) {
        // A node may be newer than another tree, and still share some of its children with it.
        if (level == 1 && !may_contain(children.get_parent().pointer, child->pointer)) return false;
        const auto other = children.get_child(writer_, index);
        if (!other || other->pointer.address == child->pointer.address) return true;
        if (other->pointer.is_stored()) others.push_back(*other);
        return false;
      };
      if (std::none_of(kept_children.begin(), kept_children.end(), may_share_child)) {
        release_subtree(*child, level - 1, first + index * span, others);
      }
    }
    if (old.level == level) writer_.release_block(old.pointer);
  }

  BlockWriter& writer_;
  const std::span<const BlockMap* const> kept_maps_;
};

bool visit_subtree_addresses(const BlockSource& source, const BlockPointer& pointer, uint32_t level,
                             absl::FunctionRef<void(uint64_t address)> visitor) {
  if (!pointer.is_stored()) return true;
  visitor(pointer.address);
  if (level == 0) return true;
  IndexNode node;
  if (!source.read_block(pointer, node.get_bytes())) return false;
  bool is_complete = true;
  for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
    is_complete &= visit_subtree_addresses(source, node.get_child(index), level - 1, visitor);
  }
  return is_complete;
}

}  // namespace

void release_unshared_blocks(BlockWriter& writer, const BlockMap& old_map,
                             std::span<const BlockMap* const> kept_maps) {
  BlockReleaser{writer, kept_maps}.release_map(old_map);
}

bool visit_block_addresses(const BlockSource& source, const BlockMap& map,
                           absl::FunctionRef<void(uint64_t address)> visitor) {
  for (const BlockEntry& entry : map.recent_entries) {
    visit_subtree_addresses(source, entry.pointer, 0, visitor);
  }
  return visit_subtree_addresses(source, map.root, map.root_level, visitor);
}

}  // namespace rangefs

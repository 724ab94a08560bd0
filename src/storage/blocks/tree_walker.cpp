#include "storage/blocks/tree_walker.h"

namespace rangefs {

bool TreeWalker::visit_run(const Walk& walk, const BlockPointer& pointer, BlockRange range) const {
  using enum BlockRun::Kind;
  if (range.first >= range.end || pointer.change <= walk.since_position) return true;
  if (pointer.address != BlockPointer::kHole) {
    return walk.visitor({pointer.is_stored() ? kStored : kLost, range, pointer});
  }
  const uint64_t legacy_end = pointer.is_unwritten() ? count_blocks(map_.legacy_size) : 0;
  const uint64_t hole_first = std::clamp(legacy_end, range.first, range.end);
  return (hole_first == range.first ||
          walk.visitor({kLegacy, {range.first, hole_first}, pointer})) &&
         (hole_first == range.end || walk.visitor({kHole, {hole_first, range.end}, pointer}));
}

bool TreeWalker::visit_subtree(const Walk& walk, const BlockPointer& pointer, uint32_t level,
                               uint64_t first) {
  const BlockRange range{std::max(first, walk.range.first),
                         std::min(first + get_level_span(level), walk.range.end)};
  if (level == 0 || !pointer.is_stored()) return visit_run(walk, pointer, range);
  if (range.first >= range.end || pointer.change <= walk.since_position) return true;
  IndexNode& node = nodes_[level - 1];
  if (std::exchange(node_addresses_[level - 1], pointer.address) != pointer.address) {
    if (auto read = source_.read_block(pointer, node.get_bytes()); !read) {
      node_addresses_[level - 1] = BlockPointer::kHole;
      node_error_ = std::move(read.error());
      unreadable_node_ = {pointer, level, first};
      return walk.visitor({BlockRun::Kind::kUnreadable, range, pointer});
    }
  }
  const uint64_t span = get_level_span(level - 1);
  for (size_t index = (range.first - first) / span; first + index * span < range.end; ++index) {
    if (!visit_subtree(walk, node.get_child(index), level - 1, first + index * span)) return false;
  }
  return true;
}

void TreeWalker::visit_runs(BlockRange range, std::optional<LogPosition> since_position,
                            RunVisitor visitor) {
  const uint64_t tree_end = get_level_span(map_.root_level);
  for (auto entry = map_.find_recent_entry(range.first); range.first < range.end; ++entry) {
    const bool has_entry = entry != map_.recent_entries.end() && entry->index < range.end;
    const Walk gap{{range.first, has_entry ? entry->index : range.end}, since_position, visitor};
    if (!visit_subtree(gap, map_.root, map_.root_level, 0) ||
        !visit_run(gap, {}, {std::max(tree_end, gap.range.first), gap.range.end}) || !has_entry ||
        !visit_run(gap, entry->pointer, {gap.range.end, gap.range.end + 1})) {
      return;
    }
    range.first = gap.range.end + 1;
  }
}

BlockRun TreeWalker::find_run(uint64_t index) {
  BlockRun result;
  visit_runs({index, index + 1}, std::nullopt, [&](const BlockRun& run) {
    result = run;
    return false;
  });
  return result;
}

}  // namespace rangefs

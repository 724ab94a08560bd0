#include "storage/integrity/map_rebuilder.h"

namespace rangefs {

IoResult<> MapRebuilder::rebuild_map(BlockMap& map) {
  for (auto& [index, pointer] : map.recent_entries) {
    RANGEFS_RETURN_IF_ERROR(rebuild_subtree(pointer, 0, {index, index + uint64_t{1}}));
  }
  return rebuild_subtree(map.root, map.root_level, {0, get_level_span(map.root_level)});
}

IoResult<> MapRebuilder::rebuild_subtree(BlockPointer& pointer, uint32_t level, BlockRange range) {
  if (range.first >= kAllBlocks.end) pointer = {};
  if (pointer.change <= version_.shared_position) return {};
  IndexNode node;
  if (level == 0 || !pointer.is_stored() ||
      !BlockSource{state_.disk, ReadMode::kBlocking}.read_block(pointer, node.get_bytes())) {
    const auto run = fetch_run({range.first, std::min(range.end, kAllBlocks.end)});
    RANGEFS_RETURN_IF_ERROR(run);
    const LogPosition change = std::min(run->change, version_.start_position);
    if (run->data.empty() &&
        run->range.end >= std::min(range.first + get_level_span(level), kAllBlocks.end)) {
      const bool is_lost = run->change == kCurrentPosition;
      pointer = {is_lost ? BlockPointer::kLost : BlockPointer::kHole, 0, change};
      return {};
    }
    if (level == 0) return store_block(run->data, change, pointer);
    node.fill_children({.change = kCurrentPosition});
  }
  RANGEFS_RETURN_IF_ERROR(rebuild_children(node, level, range.first));
  pointer = node.get_child(0);
  LogPosition change = 0;
  bool is_uniform = true;
  for (size_t index = 0; index < IndexNode::kChildCount; ++index) {
    change = std::max(change, node.get_child(index).change);
    is_uniform &= node.get_child(index) == pointer;
  }
  return is_uniform ? IoResult<>{} : store_block(node.get_bytes(), change, pointer);
}

IoResult<> MapRebuilder::rebuild_children(IndexNode& node, uint32_t level, uint64_t first_index) {
  const uint64_t span = get_level_span(level - 1);
  const auto is_fetched_whole = [&](const BlockPointer& child) {
    return child.change > version_.shared_position && (level == 1 || !child.is_stored());
  };
  for (size_t index = 0, end = 0; index < IndexNode::kChildCount; ++index) {
    end = std::max(end, index + 1);
    while (end < IndexNode::kChildCount && is_fetched_whole(node.get_child(end))) ++end;
    BlockPointer child = node.get_child(index);
    RANGEFS_RETURN_IF_ERROR(
        rebuild_subtree(child, level - 1, {first_index + index * span, first_index + end * span}));
    node.set_child(index, child);
  }
  return {};
}

IoResult<RepairRun> MapRebuilder::fetch_run(BlockRange range) {
  if (range.first < response_index_ || range.first >= response_.next_index) {
    auto response = fetch_blocks_(
        {RepairRequest::kSnapshotMagic, version_.file_id, version_.snapshot_position, range});
    RANGEFS_RETURN_IF_ERROR(response);
    response_ = std::move(*response);
    response_index_ = range.first;
  }
  const std::vector<RepairRun>& runs = response_.runs;
  const auto run = std::ranges::partition_point(
      runs, [&](const RepairRun& other) { return other.range.end <= range.first; });
  if (run != runs.end() && run->range.first <= range.first) return *run;
  const BlockRange lost{range.first, run != runs.end() ? run->range.first : response_.next_index};
  state_.damage.add_damage({version_.file_id, version_.snapshot_position}, lost, false);
  return RepairRun{lost, kCurrentPosition};
}

IoResult<> MapRebuilder::store_block(std::span<const char> block, LogPosition change,
                                     BlockPointer& pointer) {
  const std::lock_guard lock{state_.mutex};
  pointer = new_blocks_.emplace_back(state_.writer.store_block(block, change));
  return state_.publish_changes();
}

}  // namespace rangefs

#include "storage/integrity/block_restoration.h"

namespace rangefs {
namespace {

/// Bounds the time for which the state's mutex is held.
constexpr size_t kMaxRunsPerStep = 256;

/// Collects and applies the replacements for some lost pointers of one version. Hold the state's
/// mutex while it exists.
class RestorationStep {
 public:
  RestorationStep(AppliedState& state, FileId file_id, const BlockMap& map)
      : state_(state), file_id_(file_id), map_(map) {}

  /// Returns the index at which the next step continues.
  uint64_t collect_replacements(BlockRange range) {
    uint64_t next_index = range.end;
    size_t run_count = 0;
    const auto add_run = [&](BlockRange blocks, const BlockPointer& pointer) {
      add_replacement(blocks, pointer);
      if (++run_count < kMaxRunsPerStep) return true;
      next_index = blocks.end;
      return false;
    };
    TreeWalker{state_.writer, map_}.visit_runs(range, std::nullopt, [&](const BlockRun& run) {
      return !run.pointer.is_retained() || resolve_pointers({run.pointer}, run.range, add_run);
    });
    return next_index;
  }

  [[nodiscard]] bool has_replacements() const { return !replacements_.empty(); }

  void apply_replacements(TreeEditor& editor) {
    std::vector<BlockEntry> entries;
    for (const auto& [range, pointer, data] : replacements_) {
      if (range.get_count() > 1) {
        editor.fill_range(range, pointer, TreeEditor::FillScope::kAll);
      } else {
        entries.push_back(
            {static_cast<uint32_t>(range.first),
             data.empty() ? pointer : state_.writer.store_block(data, pointer.change)});
      }
    }
    editor.put_entries(entries);
  }

 private:
  struct Replacement {
    BlockRange range;
    BlockPointer pointer;
    std::string data;  ///< If not empty, the contents of a new block.
  };

  [[nodiscard]] const RetainedRecord* find_record(const BlockPointer& pointer) const {
    return state_.files.get_retained_blocks().find_record(file_id_, pointer);
  }

  bool read_node(const BlockPointer& pointer, IndexNode& node) {
    // Each read of a bad sector can take seconds.
    if (unreadable_addresses_.contains(pointer.address)) return false;
    if (state_.writer.read_block(pointer, node.get_bytes())) return true;
    unreadable_addresses_.insert(pointer.address);
    return false;
  }

  /// Visits, in ascending order, the pointers for `range` below `root` and below the retained nodes
  /// that it leads to. Leaves out those of unreadable nodes. Returns false once `visitor` does.
  bool resolve_pointers(const LocatedBlock& root, BlockRange range,
                        absl::FunctionRef<bool(BlockRange, const BlockPointer&)> visitor) {
    // Not recursive: a long outage can leave a long chain of records.
    std::vector<std::pair<LocatedBlock, BlockRange>> stack = {{root, range}};
    while (!stack.empty()) {
      const auto [block, blocks] = stack.back();
      stack.pop_back();
      const RetainedRecord* record = find_record(block.pointer);
      if (record != nullptr && !record->is_patch()) {
        stack.emplace_back(record->base, blocks);
      } else if (block.level == 0 || !block.pointer.is_stored()) {
        if (!visitor(blocks, block.pointer)) return false;
      } else if (IndexNode node; read_node(block.pointer, node)) {
        const uint64_t span = get_level_span(block.level - 1);
        for (size_t index = IndexNode::kChildCount; index-- > 0;) {
          const uint64_t first = block.first_index + index * span;
          const BlockRange part{std::max(first, blocks.first), std::min(first + span, blocks.end)};
          if (part.first >= part.end) continue;
          stack.emplace_back(LocatedBlock{node.get_child(index), block.level - 1, first}, part);
        }
      }
    }
    return true;
  }

  /// Nothing if the block that the partial writes changed is still unreadable.
  std::optional<std::string> read_patched_block(uint64_t index, BlockPointer pointer) {
    std::vector<const RetainedRecord*> patches;
    while (const RetainedRecord* record = find_record(pointer)) {
      patches.push_back(record);
      pointer = {BlockPointer::kLost};
      resolve_pointers(record->base, {index, index + 1}, [&](BlockRange, const BlockPointer& base) {
        pointer = base;
        return false;
      });
    }
    const BlockMap base_map{.recent_entries = {{static_cast<uint32_t>(index), pointer}},
                            .legacy_size = map_.legacy_size};
    std::string data(kBlockSize, '\0');
    if (!FileReader{state_.writer, file_id_, base_map}.read_range(index * kBlockSize, data)) {
      return std::nullopt;
    }
    for (; !patches.empty(); patches.pop_back()) patches.back()->apply_patch(data);
    return data;
  }

  void add_replacement(BlockRange range, const BlockPointer& pointer) {
    if (pointer.address == BlockPointer::kLost) {
      if (auto data = read_patched_block(range.first, pointer)) {
        replacements_.push_back({range, pointer, std::move(*data)});
      }
    } else if (has_replacements() && replacements_.back().pointer == pointer &&
               replacements_.back().range.end == range.first) {
      replacements_.back().range.end = range.end;
    } else {
      replacements_.push_back({range, pointer});
    }
  }

  AppliedState& state_;
  const FileId file_id_;
  const BlockMap& map_;
  std::vector<Replacement> replacements_;  ///< Ascending.
  absl::btree_set<uint64_t> unreadable_addresses_;
};

}  // namespace

bool restore_lost_blocks(AppliedState& state, FileId file_id, LogPosition position,
                         BlockRange range) {
  bool has_restored = false;
  while (range.first < range.end) {
    std::unique_lock lock{state.mutex};
    const auto version = state.find_map_version(lock, file_id, position);
    if (!version || !version->value) break;
    RestorationStep step{state, file_id, *version->value};
    const uint64_t next_index = step.collect_replacements(range);
    if (step.has_replacements()) {
      if (!state.files.get_maps().get_versions().contains(version->key)) {
        if (!state.unarchive_versions(lock, file_id, position)) break;
        continue;
      }
      state.files.rewrite_version(
          version->key, [&](BlockMap&, TreeEditor& editor) { step.apply_replacements(editor); });
      // After a failure, the next checkpoint or mutation writes the new nodes, or reports the
      // error.
      if (!state.publish_changes()) break;
      has_restored = true;
    }
    range.first = next_index;
  }
  return has_restored;
}

}  // namespace rangefs

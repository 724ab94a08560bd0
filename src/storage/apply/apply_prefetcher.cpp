#include "storage/apply/apply_prefetcher.h"

namespace rangefs {
namespace {

/// Each has up to a task's requests in flight.
constexpr size_t kThreadCount = 8;
constexpr size_t kPathsPerTask = 32;
constexpr size_t kLookaheadBytes = 4 * kMaxBatchBytes;
/// How much of the log is prefetched after a cold read.
constexpr uint64_t kActiveBytes = uint64_t{64} << 20;

/// What remains of the path from a file's root to one of its blocks.
struct TreePath {
  BlockPointer pointer;
  uint32_t level = 0;
  uint64_t block_index = 0;
  bool includes_data = false;
};

/// Requests one level of all paths at a time. Paths through one node must be consecutive.
void load_paths(Disk& disk, std::vector<TreePath> paths) {
  const BlockSource source{disk, ReadMode::kBlocking};
  IndexNode node;
  while (!paths.empty()) {
    uint64_t address = BlockPointer::kHole;
    for (const TreePath& path : paths) {
      if (std::exchange(address, path.pointer.address) != path.pointer.address)
        source.read_ahead(address, 1);
    }
    std::erase_if(paths,
                  [](const TreePath& path) { return path.level == (path.includes_data ? 0 : 1); });
    address = BlockPointer::kHole;
    for (TreePath& path : paths) {
      if (std::exchange(address, path.pointer.address) != path.pointer.address &&
          !source.read_block(path.pointer, node.get_bytes())) {
        node.fill_children({});
      }
      path.pointer =
          node.get_child(path.block_index / get_level_span(--path.level) % IndexNode::kChildCount);
    }
    std::erase_if(paths, [](const TreePath& path) { return !path.pointer.is_stored(); });
  }
}

/// By block index, whether the old contents of the block are needed.
using ChangedBlocks = absl::btree_map<uint64_t, bool>;

void add_paths(const BlockMap& map, ChangedBlocks& blocks, std::vector<TreePath>& paths) {
  size_t entry_count = map.recent_entries.size();
  for (auto& [index, is_needed] : blocks) {
    const auto entry = map.find_recent_entry(index);
    if (entry == map.recent_entries.end() || entry->index != index) {
      ++entry_count;
    } else if (std::exchange(is_needed, false) && entry->pointer.is_stored()) {
      paths.push_back({entry->pointer, 0, index, true});
    }
  }
  if (!map.root.is_stored()) return;
  const bool is_merged = entry_count > BlockMap::kMaxRecentCount;
  if (is_merged) {
    for (const BlockEntry& entry : map.recent_entries) blocks.try_emplace(entry.index);
  }
  for (const auto& [index, is_needed] : blocks) {
    if ((is_merged || is_needed) && index < get_level_span(map.root_level)) {
      paths.push_back({map.root, map.root_level, index, is_needed});
    }
  }
}

}  // namespace

ApplyPrefetcher::ApplyPrefetcher(AppliedState& state, LogWriter& log, bool has_threads)
    : state_(state),
      log_(log),
      has_threads_(has_threads),
      queue_("store-preload", has_threads ? kThreadCount : 0) {}

void ApplyPrefetcher::prefetch_frames() {
  const uint64_t cold_read_count = state_.writer.get_cold_read_count();
  if (std::exchange(cold_read_count_, cold_read_count) != cold_read_count) {
    end_offset_ = log_.get_progress().applied_offset + kActiveBytes;
  }
  if (start_offset_ >= end_offset_) return;
  absl::btree_map<FileId, ChangedBlocks> files;
  for (const Frame& frame : log_.list_unapplied_frames(kLookaheadBytes)) {
    if (frame.log_offset < start_offset_) continue;
    start_offset_ = frame.get_end_offset();
    static_cast<void>(
        visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition) {
          if (operation.kind == OperationKind::kWrite && !operation.bytes.empty()) {
            ChangedBlocks& blocks = files[operation.key.id];
            const uint64_t end_offset = operation.get_end_offset();
            blocks[operation.offset / kBlockSize] |= operation.offset % kBlockSize != 0;
            blocks[(end_offset - 1) / kBlockSize] |= end_offset % kBlockSize != 0;
          }
          return IoResult<>{};
        }));
  }
  std::vector<TreePath> paths;
  const auto queue_paths = [&] {
    queue_.queue_task(
        [&disk = state_.disk, paths = std::exchange(paths, {})] { load_paths(disk, paths); });
    if (!has_threads_) queue_.run_task();
  };
  for (auto& [file_id, blocks] : files) {
    add_paths(*state_.files.find_published_map(file_id), blocks, paths);
    if (paths.size() >= kPathsPerTask) queue_paths();
  }
  if (!paths.empty()) queue_paths();
}

}  // namespace rangefs

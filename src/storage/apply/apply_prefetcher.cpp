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

/// Requests one level of all paths at a time. Paths through one node must be consecutive. Returns
/// whether any block was not cached.
bool load_paths(Disk& disk, std::vector<TreePath> paths) {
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
        return mode == ReadMode::kBlocking;
      }
      if (path.level == (path.includes_data ? 0 : 1)) break;
      path.pointer =
          node.get_child(path.block_index / get_level_span(--path.level) % IndexNode::kChildCount);
    }
    return true;
  };
  for (ReadMode mode = ReadMode::kCachedOnly; !paths.empty(); mode = ReadMode::kBlocking) {
    for (TreePath& path : std::exchange(paths, {})) {
      if (follow_path(path, mode)) continue;
      source.read_ahead(paths.emplace_back(path).pointer.address, 1);
      is_cold = true;
    }
  }
  return is_cold;
}

/// By block index, whether the old contents of the block are needed.
using ChangedBlocks = absl::btree_map<uint64_t, bool>;

void add_paths(const BlockMap& map, size_t max_recent_count, ChangedBlocks& blocks,
               std::vector<TreePath>& paths) {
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
  const bool is_merged = map.is_merge_due(entry_count, max_recent_count);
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

size_t ApplyPrefetcher::prefetch_batch() {
  const size_t max_size = SWITCH("BATCH", 1) * log_.get_file().get_max_frame_size();
  const LogProgress progress = log_.get_progress();
  const uint64_t cold_read_count = state_.writer.get_cold_read_count();
  if (std::exchange(cold_read_count_, cold_read_count) != cold_read_count) {
    end_offset_ = progress.applied_offset + kActiveBytes;
  }
  start_offset_ = std::max(start_offset_, progress.applied_offset);
  if (start_offset_ < end_offset_) start_reads();
  if (start_offset_ == progress.applied_offset) return max_size;
  for (; !tasks_.empty() && tasks_.front().first < progress.applied_offset + max_size;
       tasks_.pop_front()) {
    if (tasks_.front().second.get()) end_offset_ = progress.applied_offset + kActiveBytes;
  }
  return std::min(max_size, start_offset_ - progress.applied_offset);
}

void ApplyPrefetcher::start_reads() {
  const uint64_t first_offset = start_offset_;
  absl::flat_hash_map<FileId, ChangedBlocks> files;
  absl::btree_set<FileId> new_file_ids;
  for (const Frame& frame : log_.list_unapplied_frames(kLookaheadBytes)) {
    // Earlier frames count towards a merge too.
    const bool is_new = frame.log_offset >= start_offset_;
    if (is_new) start_offset_ = frame.get_end_offset();
    static_cast<void>(
        visit_mutations(frame.get_payload(), [&](const Operation& operation, LogPosition) {
          if (operation.kind == OperationKind::kWrite && !operation.bytes.empty()) {
            ChangedBlocks& blocks = files[operation.key.id];
            const uint64_t end_offset = operation.get_end_offset();
            blocks[operation.offset / kBlockSize] |= is_new && operation.offset % kBlockSize != 0;
            blocks[(end_offset - 1) / kBlockSize] |= is_new && end_offset % kBlockSize != 0;
            if (is_new) new_file_ids.insert(operation.key.id);
          }
          return IoResult<>{};
        }));
  }
  std::vector<TreePath> paths;
  const auto queue_paths = [&] {
    const auto task = std::make_shared<std::packaged_task<bool()>>(
        std::bind_front(load_paths, std::ref(state_.disk), std::exchange(paths, {})));
    tasks_.emplace_back(first_offset, task->get_future());
    queue_.queue_task([task] { (*task)(); });
    if (!has_threads_) queue_.run_task();
  };
  for (const FileId file_id : new_file_ids) {
    add_paths(*state_.files.find_published_map(file_id), state_.files.get_max_recent_count(),
              files[file_id], paths);
    if (paths.size() >= kPathsPerTask) queue_paths();
  }
  if (!paths.empty()) queue_paths();
}

}  // namespace rangefs

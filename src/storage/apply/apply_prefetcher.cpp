#include "storage/apply/apply_prefetcher.h"

#include "storage/blocks/path_loader.h"

namespace rangefs {
namespace {

/// Each has up to a task's requests in flight.
constexpr size_t kThreadCount = 8;
constexpr size_t kPathsPerTask = 32;
constexpr size_t kLookaheadBytes = 4 * kMaxBatchBytes;
/// A batch of cached data grows to this many frames. A larger one changes more of each block map.
constexpr size_t kMaxBatchFactor = 4;
/// How much of the log is prefetched after a cold read.
constexpr uint64_t kActiveBytes = uint64_t{64} << 20;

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
  const size_t max_size = log_.get_file().get_max_frame_size();
  const LogProgress progress = log_.get_progress();
  const uint64_t cold_read_count = state_.writer.get_cold_read_count();
  if (std::exchange(cold_read_count_, cold_read_count) != cold_read_count) {
    end_offset_ = progress.applied_offset + kActiveBytes;
  }
  start_offset_ = std::max(start_offset_, progress.applied_offset);
  if (start_offset_ < end_offset_) start_reads();
  if (start_offset_ == progress.applied_offset) {
    const bool is_behind = progress.synced_offset - progress.applied_offset > max_size;
    batch_factor_ = is_behind ? std::min(batch_factor_ + 1, kMaxBatchFactor) : 0;
    return std::max<size_t>(batch_factor_, 1) * max_size;
  }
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
    static_cast<void>(visit_mutations(frame.get_payload(), [&](const Operation& operation,
                                                               LogPosition) {
      if (operation.kind == OperationKind::kWrite && !operation.bytes.empty()) {
        ChangedBlocks& blocks = files[operation.key.id];
        const uint64_t end_offset = operation.get_end_offset();
        blocks[operation.offset / kBlockSize] |= is_new && operation.offset % kBlockSize != 0;
        blocks[(end_offset - 1) / kBlockSize] |= is_new && end_offset % kBlockSize != 0;
        if (is_new) new_file_ids.insert(operation.key.id);
      } else if (is_new && operation.changes_data() && operation.kind != OperationKind::kWrite) {
        // The nodes above each end of the range that is inside the file are replaced.
        ChangedBlocks& blocks = files[operation.key.id];
        if (operation.offset > 0) blocks[operation.offset / kBlockSize] = true;
        if (operation.kind == OperationKind::kDeallocate) {
          blocks[(operation.get_end_offset() - 1) / kBlockSize] = true;
        }
        new_file_ids.insert(operation.key.id);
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

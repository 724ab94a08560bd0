#include "storage/engine/read_prefetcher.h"

#include "storage/blocks/path_loader.h"

namespace rangefs {
namespace {

constexpr size_t kMaxThreadCount = 64;
constexpr size_t kMaxBatchSize = 64;
constexpr uint64_t kMaxBatchedReadSize = 4 * kBlockSize;
/// While this many batches are running, a new one first collects reads for `kCollectionTime`.
constexpr size_t kMaxImmediateBatchCount = 3;
constexpr std::chrono::microseconds kCollectionTime{200};

}  // namespace

ReadPrefetcher::ReadPrefetcher(AppliedState& state, RangeLoader load_range, bool has_threads)
    : state_(state),
      load_range_(std::move(load_range)),
      has_threads_(has_threads),
      queue_("store-prefetch", has_threads ? kMaxThreadCount : 0) {}

void ReadPrefetcher::queue_read(Read read) {
  // Any other read belongs to a waiting request, and those are limited.
  if (!read.callback && read_count_ >= kMaxThreadCount * kMaxBatchSize) return;
  ++read_count_;
  if (!has_threads_ || read.extent.length > kMaxBatchedReadSize) {
    return queue_single_read(std::move(read));
  }
  std::unique_lock lock{mutex_};
  if (const auto batch = open_batch_.lock(); batch && batch->size() < kMaxBatchSize) {
    return batch->push_back(std::move(read));
  }
  const auto batch = std::make_shared<std::vector<Read>>();
  batch->push_back(std::move(read));
  open_batch_ = batch;
  lock.unlock();
  queue_.queue_task([this, batch, collects = batch_count_++ >= kMaxImmediateBatchCount] {
    if (collects) std::this_thread::sleep_for(kCollectionTime);
    if (const std::lock_guard batch_lock{mutex_}; open_batch_.lock() == batch) open_batch_.reset();
    load_batch(*batch);
    --batch_count_;
  });
}

void ReadPrefetcher::queue_single_read(Read read) {
  queue_.queue_task([this, read = std::move(read)] {
    complete_read(read, !load_range_(read.file_id, read.extent.offset, read.extent.length));
  });
}

void ReadPrefetcher::load_batch(std::span<Read> reads) {
  std::vector<TreePath> paths;
  std::vector<size_t> path_counts;
  for (const Read& read : reads) {
    const SharedBlockMap map = state_.files.find_published_map(read.file_id);
    const BlockRange range =
        map->legacy_size == 0 ? BlockRange::cover_extent(read.extent) : BlockRange{};
    for (uint64_t index = range.first; index < range.end; ++index) {
      paths.push_back(make_data_path(*map, index));
    }
    path_counts.push_back(range.get_count());
  }
  load_paths(state_.disk, paths);
  auto end = paths.begin();
  for (size_t index = 0; index < reads.size(); ++index) {
    const auto first = std::exchange(end, end + path_counts[index]);
    if (first != end && std::all_of(first, end, std::mem_fn(&TreePath::is_intact))) {
      complete_read(reads[index], /*has_failed=*/false);
    } else {
      queue_single_read(std::move(reads[index]));
    }
  }
}

void ReadPrefetcher::complete_read(const Read& read, bool has_failed) {
  --read_count_;
  if (read.callback) read.callback(has_failed);
}

}  // namespace rangefs

#include "storage/benchmark/layouts/data_files.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <charconv>
#include <deque>
#include <thread>

#include "storage/file_io.h"

namespace rangefs {
namespace {

constexpr uint64_t kMaxWriteBackSize = 256 << 10;
constexpr size_t kWriteBackBatchSize = 32;
/// The submitting thread allocates the blocks of a write into a hole, about 20,000 a second.
constexpr size_t kMaxWriteBackThreadCount = 4;
constexpr size_t kMaxIsolatedWriteSize = 64 << 10;

/// To write back a few blocks inside a hole of a large file, ext4 reserves megabytes around them,
/// and its search for those limits writeback. An explicit allocation takes only the range. A range
/// that follows data keeps the reservation, which prevents fragmentation. The sync reports errors.
void allocate_isolated_range(int descriptor, DataExtent extent) {
  const auto first_block = static_cast<off_t>(extent.offset - extent.offset % kBlockSize);
  if (first_block > 0 && extent.length <= kMaxIsolatedWriteSize &&
      lseek(descriptor, first_block - 1, SEEK_DATA) >= first_block) {
    fallocate(descriptor, FALLOC_FL_KEEP_SIZE, extent.offset, extent.length);
  }
}

}  // namespace

DataFiles::Descriptor DataFiles::Shard::take_entry(FileId file_id) {
  const auto node = entries_by_file_id.extract(file_id);
  if (!node) return nullptr;
  Descriptor descriptor = std::move(node.mapped()->second);
  entries.erase(node.mapped());
  return descriptor;
}

DataFiles::DataFiles(std::filesystem::path path, UniqueFd directory, size_t max_open_files)
    : path_(std::move(path)),
      directory_(std::move(directory)),
      shard_capacity_(std::max<size_t>(1, max_open_files / kShardCount)) {}

tl::unexpected<IoError> DataFiles::make_file_error(int error_number, std::string_view action,
                                                   FileId file_id) const {
  return make_system_error(error_number, action, fmt::format("{}/{}", path_.native(), file_id));
}

int DataFiles::open_descriptor(FileId file_id, OpenMode mode) const {
  constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOATIME | O_NOFOLLOW;
  const std::string name = std::to_string(file_id);
  if (mode == OpenMode::kCachedOnly) {
    open_how how{.flags = kFlags, .resolve = RESOLVE_CACHED};
    const int descriptor = syscall(SYS_openat2, directory_.get(), name.c_str(), &how, sizeof(how));
    // Container sandboxes and kernels before 5.12 refuse the call.
    if (descriptor >= 0 || (errno != ENOSYS && errno != EPERM && errno != EINVAL)) {
      return descriptor;
    }
  }
  if (mode != OpenMode::kCreate) return openat(directory_.get(), name.c_str(), kFlags);
  const int descriptor = openat(directory_.get(), name.c_str(), kFlags | O_CREAT, 0600);
  if (descriptor >= 0) inherit_owner(directory_.get(), name.c_str());
  return descriptor;
}

void DataFiles::evict_from_each_shard() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock{shard.mutex};
    if (!shard.entries.empty()) shard.take_entry(shard.entries.back().first);
  }
}

IoResult<DataFiles::Descriptor> DataFiles::open_file(FileId file_id, OpenMode mode) {
  Shard& shard = shards_[file_id % kShardCount];
  Descriptor evicted_descriptor;
  std::unique_lock lock{shard.mutex};
  if (const auto entry = shard.entries_by_file_id.find(file_id);
      entry != shard.entries_by_file_id.end()) {
    shard.entries.splice(shard.entries.begin(), shard.entries, entry->second);
    return entry->second->second;
  }
  const uint64_t deletion_count = shard.deletion_count;
  lock.unlock();
  int raw_descriptor = open_descriptor(file_id, mode);
  if (raw_descriptor < 0 && errno == EMFILE) {
    evict_from_each_shard();
    raw_descriptor = open_descriptor(file_id, mode);
  }
  if (raw_descriptor < 0) {
    if (errno == ENOENT && mode != OpenMode::kCreate) return nullptr;
    return make_file_error(errno, "open", file_id);
  }
  auto descriptor = std::make_shared<UniqueFd>(raw_descriptor);
  lock.lock();
  // After a concurrent deletion the descriptor may refer to an unlinked file.
  if (deletion_count == shard.deletion_count && !shard.entries_by_file_id.contains(file_id)) {
    if (shard.entries.size() >= shard_capacity_) {
      evicted_descriptor = shard.take_entry(shard.entries.back().first);
    }
    shard.entries.emplace_front(file_id, descriptor);
    shard.entries_by_file_id.emplace(file_id, shard.entries.begin());
  }
  return descriptor;
}

IoResult<> DataFiles::read_data(FileId file_id, uint64_t offset, std::span<char> output,
                                ReadMode mode) {
  const bool may_block = mode == ReadMode::kBlocking;
  const auto file = open_file(file_id, may_block ? OpenMode::kExisting : OpenMode::kCachedOnly);
  RANGEFS_RETURN_IF_ERROR(file);
  tl::expected<size_t, int> byte_count = 0;
  if (*file) {
    byte_count = read_fully((*file)->get(), offset, output, may_block ? 0 : RWF_NOWAIT);
    // tmpfs and overlayfs do not support RWF_NOWAIT.
    if (!byte_count && byte_count.error() == EOPNOTSUPP) {
      byte_count = read_fully((*file)->get(), offset, output);
    }
    // preadv2(2), BUGS: on Linux 5.9 and 5.10, RWF_NOWAIT may return 0 before the end of the file.
    if (!may_block && byte_count && *byte_count < output.size() &&
        lseek((*file)->get(), 0, SEEK_END) > static_cast<off_t>(offset + *byte_count)) {
      byte_count = tl::make_unexpected(EAGAIN);
    }
  }
  if (!byte_count) return make_file_error(byte_count.error(), "read", file_id);
  std::fill(output.begin() + *byte_count, output.end(), '\0');
  return {};
}

void DataFiles::read_ahead(FileId file_id, DataExtent extent) {
  if (const Descriptor file = open_file(file_id, OpenMode::kExisting).value_or(nullptr)) {
    posix_fadvise(file->get(), extent.offset, extent.length, POSIX_FADV_WILLNEED);
  }
}

IoResult<> DataFiles::write_data(FileId file_id, uint64_t offset, std::string_view data) {
  const auto file = open_file(file_id, OpenMode::kCreate);
  RANGEFS_RETURN_IF_ERROR(file);
  const auto written = write_fully((*file)->get(), offset, data);
  if (!written) return make_file_error(written.error(), "write", file_id);
  const std::lock_guard lock{dirty_mutex_};
  dirty_ranges_.push_back({file_id, offset, offset + data.size()});
  return {};
}

IoResult<> DataFiles::truncate_data(FileId file_id, uint64_t size) {
  if (size == 0) {
    if (unlinkat(directory_.get(), std::to_string(file_id).c_str(), 0) != 0 && errno != ENOENT) {
      return make_file_error(errno, "delete", file_id);
    }
    Shard& shard = shards_[file_id % kShardCount];
    Descriptor descriptor;
    const std::lock_guard lock{shard.mutex};
    ++shard.deletion_count;
    descriptor = shard.take_entry(file_id);
    return {};
  }
  const auto file = open_file(file_id, OpenMode::kCreate);
  RANGEFS_RETURN_IF_ERROR(file);
  if (ftruncate((*file)->get(), size) != 0) {
    return make_file_error(errno, "truncate", file_id);
  }
  return {};
}

IoResult<DataExtent> DataFiles::find_data_extent(FileId file_id, uint64_t offset) {
  const auto file = open_file(file_id, OpenMode::kExisting);
  RANGEFS_RETURN_IF_ERROR(file);
  if (!*file) return DataExtent{};
  const auto extent = seek_data_extent((*file)->get(), offset);
  if (!extent) return make_file_error(extent.error(), "seek in", file_id);
  return *extent;
}

IoResult<std::vector<FileId>> DataFiles::list_files() {
  std::vector<FileId> file_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{path_, error}, end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    FileId file_id = 0;
    std::from_chars(name.data(), name.data() + name.size(), file_id);
    if (std::to_string(file_id) == name) file_ids.push_back(file_id);
  }
  if (error) return make_system_error(error.value(), "list", path_.native());
  return file_ids;
}

std::vector<DataFiles::DirtyRange> DataFiles::take_dirty_ranges() {
  std::unique_lock lock{dirty_mutex_};
  std::vector<DirtyRange> ranges = std::exchange(dirty_ranges_, {});
  lock.unlock();
  std::sort(ranges.begin(), ranges.end());
  std::vector<DirtyRange> merged_ranges;
  for (const DirtyRange& range : ranges) {
    if (merged_ranges.empty() || merged_ranges.back().file_id != range.file_id ||
        merged_ranges.back().end_offset < range.start_offset) {
      merged_ranges.push_back(range);
    }
    merged_ranges.back().end_offset = std::max(merged_ranges.back().end_offset, range.end_offset);
    while (merged_ranges.back().end_offset - merged_ranges.back().start_offset >
           kMaxWriteBackSize) {
      const uint64_t split_offset = merged_ranges.back().start_offset + kMaxWriteBackSize;
      const uint64_t end_offset = std::exchange(merged_ranges.back().end_offset, split_offset);
      merged_ranges.push_back({range.file_id, split_offset, end_offset});
    }
  }
  return merged_ranges;
}

void DataFiles::write_back_batches(absl::FunctionRef<std::span<const DirtyRange>()> take_batch,
                                   size_t queue_depth) {
  std::deque<std::pair<Descriptor, DataExtent>> requests;
  const auto wait_for_requests = [&](size_t remaining_count) {
    for (; requests.size() > remaining_count; requests.pop_front()) {
      const auto& [file, extent] = requests.front();
      sync_file_range(file->get(), extent.offset, extent.length, SYNC_FILE_RANGE_WAIT_BEFORE);
    }
  };
  for (auto batch = take_batch(); !batch.empty(); batch = take_batch()) {
    for (const DirtyRange& range : batch) {
      const Descriptor file = open_file(range.file_id, OpenMode::kExisting).value_or(nullptr);
      if (!file) continue;
      const DataExtent extent{range.start_offset, range.end_offset - range.start_offset};
      wait_for_requests(queue_depth - 1);
      allocate_isolated_range(file->get(), extent);
      sync_file_range(file->get(), extent.offset, extent.length, SYNC_FILE_RANGE_WRITE);
      requests.emplace_back(file, extent);
    }
  }
  wait_for_requests(0);
}

void DataFiles::write_back_files(Disk::ProgressCallback on_progress) {
  const auto ranges = take_dirty_ranges();
  std::atomic<size_t> next_index = 0;
  const auto take_batch = [&] {
    const size_t index = std::min(next_index.fetch_add(kWriteBackBatchSize), ranges.size());
    const auto batch =
        std::span{ranges}.subspan(index, std::min(kWriteBackBatchSize, ranges.size() - index));
    if (!batch.empty())
      on_progress(static_cast<double>(index) / static_cast<double>(ranges.size()));
    return batch;
  };
  // The queue deepens with the backlog, until writeback keeps up with the writers.
  const size_t queue_depth = std::clamp<size_t>(ranges.size() / 256, 2, 128);
  const size_t thread_count = std::clamp<size_t>(queue_depth / 4, 1, kMaxWriteBackThreadCount);
  const auto write_batches = [&] { write_back_batches(take_batch, queue_depth / thread_count); };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < thread_count) threads.emplace_back(write_batches);
  write_batches();
}

IoResult<> DataFiles::sync_files() {
  write_back_files([](double) {});
  // Since Linux 5.8 this reports every writeback error of the file system since `directory_` was
  // opened, even for files that are no longer open.
  if (syncfs(directory_.get()) != 0) return make_system_error(errno, "sync", path_.native());
  return {};
}

}  // namespace rangefs

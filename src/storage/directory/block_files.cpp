#include "storage/directory/block_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace rangefs {
namespace {

/// A log sync waits behind two batches of writeback. Batches grow with the backlog.
constexpr uint64_t kMinWriteBackSize = 256 << 10;
constexpr uint64_t kMaxWriteBackSize = 2 << 20;
constexpr uint64_t kBatchesPerBacklog = 128;
/// How far ahead a pool is prepared, once it has grown by as much since the start.
constexpr uint64_t kPreparedSize = 8 << 20;
constexpr uint64_t kPreparationStepSize = 512 << 10;
/// A burst is an eighth of the pool, up to what a close writes before checkpoints free any blocks.
constexpr uint64_t kMaxBurstSize = 640 << 20;
/// Longer than a burst whose writes stay in memory.
constexpr std::chrono::milliseconds kQuietDuration{2000};
/// If the pages of a step take less, the writer allocates them more cheaply itself, as large
/// folios.
constexpr std::chrono::microseconds kMinSlowStepTime{700};
/// Slow pages are mixed with fast ones, so this much is prepared after a slow step.
constexpr uint64_t kSlowRangeSize = 128 << 20;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

}  // namespace

IoResult<std::unique_ptr<BlockFiles>> BlockFiles::open(const std::filesystem::path& path,
                                                       const std::string& prefix,
                                                       bool is_read_only) {
  auto files = std::make_unique<BlockFiles>();
  files->path_ = path;
  files->prefix_ = prefix;
  files->is_read_only_ = is_read_only;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{path, error}, end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    uint64_t index = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &index) &&
        prefix + std::to_string(index) == name && index < kMaxFileCount) {
      RANGEFS_RETURN_IF_ERROR(files->open_file(index));
    }
  }
  if (error) return make_system_error(error.value(), "list", path.native());
  return files;
}

BlockFiles::~BlockFiles() {
  growth_worker_.stop();
  for (const auto& file : files_) delete file.load();
}

BlockFiles::File* BlockFiles::find_file(uint64_t offset) const {
  return offset / kFileSize < kMaxFileCount ? files_[offset / kFileSize].load() : nullptr;
}

IoResult<BlockFiles::File*> BlockFiles::open_file(uint64_t index) {
  if (index >= kMaxFileCount) return make_system_error(ENOSPC, "extend", path_.native());
  if (File* file = files_[index]) return file;
  const std::filesystem::path path = path_ / (prefix_ + std::to_string(index));
  const std::lock_guard lock{mutex_};
  if (File* file = files_[index]) return file;
  auto descriptor = open_path(path, (is_read_only_ ? O_RDONLY : O_RDWR | O_CREAT) | O_NOFOLLOW);
  RANGEFS_RETURN_IF_ERROR(descriptor);
  fcntl(descriptor->get(), F_SETFL, O_NOATIME);
  // Neighboring blocks belong to unrelated files.
  posix_fadvise(descriptor->get(), 0, 0, POSIX_FADV_RANDOM);
  const uint64_t size = lseek(descriptor->get(), 0, SEEK_END);
  if (size == 0 && !is_read_only_) RANGEFS_RETURN_IF_ERROR(sync_path(path_));
  auto mapping = ResidencyReader::map_file(descriptor->get(), kFileSize, path);
  RANGEFS_RETURN_IF_ERROR(mapping);
  const off_t hole_offset =
      lseek(descriptor->get(), size - std::min(size, kMaxBurstSize), SEEK_HOLE);
  return files_[index] = new File{path, std::move(*descriptor),
                                  std::min<uint64_t>(size, hole_offset), std::move(*mapping)};
}

bool BlockFiles::is_uncached(const File& file, DataExtent range) {
  constexpr long kCachestatNumber = 451;  // Since Linux 6.5. glibc 2.36 does not declare it.
  static const uint64_t page_size = sysconf(_SC_PAGESIZE);
  const std::array<uint64_t, 2> request = {range.offset, range.length};
  std::array<uint64_t, 5> page_counts{};  // The first is of the cached ones.
  if (syscall(kCachestatNumber, file.descriptor.get(), request.data(), page_counts.data(), 0) != 0)
    return false;
  if (page_counts[0] > 0 && !reports_cached_pages_) reports_cached_pages_ = true;
  return reports_cached_pages_ &&
         page_counts[0] * page_size < range.offset % page_size + range.length;
}

IoResult<> BlockFiles::read_file_part(uint64_t offset, std::span<char> output, ReadMode mode) {
  const File* file = find_file(offset);
  if (file == nullptr) {
    return make_io_error(IoErrorKind::kCorrupt, "{}/{}{} is missing", path_.native(), prefix_,
                         offset / kFileSize);
  }
  if (mode == ReadMode::kDirect) {
    // Some file systems refuse direct I/O.
    if (const auto direct_file = open_path(file->path, O_RDONLY | O_DIRECT)) {
      const auto buffer = allocate_aligned_buffer(output.size());
      RANGEFS_RETURN_IF_ERROR(read_exactly(direct_file->get(), offset % kFileSize,
                                           {buffer.get(), output.size()}, mode, file->path));
      std::copy_n(buffer.get(), output.size(), output.data());
      return {};
    }
  }
  const auto read_file = [&](ReadMode file_mode) {
    return read_exactly(file->descriptor.get(), offset % kFileSize, output, file_mode, file->path);
  };
  if (!file->mapping) {
    // On a miss, RWF_NOWAIT starts the read, and for that waits until the device's queue has room.
    if (mode == ReadMode::kCachedOnly && is_uncached(*file, {offset % kFileSize, output.size()})) {
      return tl::make_unexpected(IoError{IoErrorKind::kWouldBlock});
    }
    return read_file(mode);
  }
  if (ResidencyReader::is_resident(file->mapping.get() + offset % kFileSize, output.size())) {
    return read_file(ReadMode::kBlocking);
  }
  if (mode != ReadMode::kCachedOnly) {
    return residency_reader_.load_blocks(offset, output, [&] { return read_file(mode); });
  }
  if (residency_reader_.read_blocks(offset, output)) return {};
  return tl::make_unexpected(IoError{IoErrorKind::kWouldBlock});
}

IoResult<> BlockFiles::read_blocks(uint64_t offset, std::span<char> output, ReadMode mode) {
  const size_t size = std::min(output.size(), kFileSize - offset % kFileSize);
  RANGEFS_RETURN_IF_ERROR(
      pending_reads_.track_read([&] { return read_file_part(offset, output.first(size), mode); }));
  return size == output.size() ? IoResult<>{}
                               : read_blocks(offset + size, output.subspan(size), mode);
}

void BlockFiles::read_ahead(DataExtent extent) {
  if (const File* file = find_file(extent.offset)) {
    posix_fadvise(file->descriptor.get(), extent.offset % kFileSize, extent.length,
                  POSIX_FADV_WILLNEED);
  }
}

IoResult<> BlockFiles::write_blocks(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const std::string_view part =
        data.substr(0, std::min(kMinWriteBackSize, kFileSize - offset % kFileSize));
    const auto file = open_file(offset / kFileSize);
    RANGEFS_RETURN_IF_ERROR(file);
    const auto written = write_fully((*file)->descriptor.get(), offset % kFileSize, part);
    if (!written) return make_system_error(written.error(), "write", (*file)->path.native());
    if ((*file)->mapping) residency_reader_.erase_blocks({offset, part.size()});
    (*file)->has_unsynced_writes = true;
    const std::lock_guard lock{mutex_};
    dirty_ranges_.push_back({offset, part.size()});
    offset += part.size();
    if (offset > growth_end_offset_ && (offset - 1) % kFileSize >= (*file)->initial_size) {
      track_growth({offset - part.size(), part.size()});
    }
    data.remove_prefix(part.size());
  }
  return {};
}

void BlockFiles::track_growth(DataExtent extent) {
  growth_end_offset_ = extent.offset + extent.length;
  const uint64_t old_size = std::exchange(growth_size_, growth_size_ + extent.length);
  if (old_size < kPreparedSize && growth_size_ >= kPreparedSize) {
    growth_worker_.start("store-prepare", {.max_pause = kQuietDuration / 4},
                         [this] { return prepare_growth() || prepare_burst(); });
  }
  if (old_size / kPreparationStepSize != growth_size_ / kPreparationStepSize) {
    growth_time_ = BootClock::now();
    growth_worker_.wake();
  }
}

bool BlockFiles::prepare_growth() {
  const uint64_t end_offset = growth_end_offset_;
  std::unique_lock lock{preparation_mutex_};
  if (end_offset < preparation_start_offset_) return false;
  // A writer that has caught up allocates the next step itself, in parallel.
  const uint64_t offset = std::max(prepared_end_offset_.load(),
                                   (end_offset / kPreparationStepSize + 2) * kPreparationStepSize);
  const File* file = find_file(offset);
  if (offset >= end_offset + kPreparedSize || file == nullptr) return false;
  if (fallocate(file->descriptor.get(), 0, offset % kFileSize, kPreparationStepSize) != 0) {
    return false;
  }
  prepared_end_offset_ = offset + kPreparationStepSize;
  lock.unlock();
  if (offset < next_sample_offset_) return true;
  const Duration start_time = read_thread_cpu_time();
  read_ahead({offset, kPreparationStepSize});
  if (read_thread_cpu_time() - start_time >= kMinSlowStepTime)
    slow_end_offset_ = offset + kSlowRangeSize;
  if (offset >= slow_end_offset_) next_sample_offset_ = offset + kPreparedSize / 2;
  return true;
}

bool BlockFiles::prepare_burst() {
  const uint64_t pool_size = growth_end_offset_;
  const uint64_t offset = std::max(cached_end_offset_, prepared_end_offset_.load());
  const uint64_t end_offset = std::min(pool_size + std::min(pool_size / 8, kMaxBurstSize),
                                       (offset / kFileSize + 1) * kFileSize);
  if (offset < pool_size || offset >= end_offset ||
      BootClock::now() < growth_time_.load() + kQuietDuration)
    return false;
  // Unlike ftruncate, this cannot shorten a file that a writer extends meanwhile.
  const auto file = open_file(offset / kFileSize);
  if (!file || fallocate((*file)->descriptor.get(), 0, (end_offset - 1) % kFileSize, 1) != 0)
    return false;
  read_ahead({offset, kPreparationStepSize});
  cached_end_offset_ = offset + kPreparationStepSize;
  return true;
}

uint64_t BlockFiles::get_prepared_size() const {
  const uint64_t end_offset = prepared_end_offset_;
  return end_offset - std::min(end_offset, growth_end_offset_.load());
}

void BlockFiles::discard_blocks(DataExtent extent) {
  const uint64_t end_offset = std::min(extent.offset + extent.length, kMaxFileCount * kFileSize);
  const std::lock_guard lock{preparation_mutex_};
  for (uint64_t offset = extent.offset, size = 0; offset < end_offset; offset += size) {
    size = std::min(end_offset - offset, kFileSize - offset % kFileSize);
    if (const File* file = find_file(offset)) {
      fallocate(file->descriptor.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                offset % kFileSize, size);
    }
  }
  // The prepared space must count as available until the file system has it back.
  if (end_offset == kMaxFileCount * kFileSize) {
    prepared_end_offset_ = std::min(prepared_end_offset_.load(), extent.offset);
    preparation_start_offset_ = extent.offset + 8 * kPreparedSize;
  }
}

void BlockFiles::write_back_range(DataExtent range, unsigned flags) {
  const File& file = *find_file(range.offset);
  const std::lock_guard lock{write_back_mutex_};
  const auto written =
      write_back_file(file.descriptor.get(), {range.offset % kFileSize, range.length}, flags);
  if (!written) write_back_result_ = make_system_error(written.error(), "sync", file.path.native());
}

void BlockFiles::write_back_blocks(Disk::ProgressCallback on_progress) {
  std::unique_lock lock{mutex_};
  std::vector<DataExtent> ranges = std::exchange(dirty_ranges_, {});
  lock.unlock();
  std::sort(ranges.begin(), ranges.end(),
            [](DataExtent left, DataExtent right) { return left.offset < right.offset; });
  uint64_t total_size = 0;
  for (const DataExtent range : ranges) total_size += range.length;
  const uint64_t batch_size =
      std::clamp(total_size / kBatchesPerBacklog, kMinWriteBackSize, kMaxWriteBackSize);
  uint64_t completed_size = 0;
  std::optional<DataExtent> previous_batch;
  for (auto range = ranges.begin(); range != ranges.end();) {
    on_progress(static_cast<double>(completed_size) / static_cast<double>(total_size));
    const uint64_t start_offset = range->offset;
    uint64_t end_offset = start_offset;
    for (const uint64_t limit = completed_size + batch_size;
         range != ranges.end() && completed_size < limit &&
         range->offset / kFileSize == start_offset / kFileSize;
         ++range) {
      completed_size += range->length;
      end_offset = std::max(end_offset, range->offset + range->length);
    }
    // The device writes the previous batch while the kernel prepares this one.
    const DataExtent batch{start_offset, end_offset - start_offset};
    write_back_range(batch, SYNC_FILE_RANGE_WRITE);
    if (previous_batch) write_back_range(*previous_batch, SYNC_FILE_RANGE_WAIT_AFTER);
    previous_batch = batch;
  }
  if (previous_batch) write_back_range(*previous_batch, SYNC_FILE_RANGE_WAIT_AFTER);
}

IoResult<> BlockFiles::check_write_back() {
  const std::lock_guard lock{write_back_mutex_};
  return write_back_result_;
}

IoResult<> BlockFiles::check_block_file(uint64_t offset) const {
  if (find_file(offset) != nullptr) return {};
  return make_io_error(IoErrorKind::kIo,
                       "{}/{}{} is missing: mount its file system or put it back; if it is lost, "
                       "create an empty file with that name to use the remaining data",
                       path_.native(), prefix_, offset / kFileSize);
}

IoResult<> BlockFiles::sync_blocks() {
  write_back_blocks([](double) {});
  const std::lock_guard lock{write_back_mutex_};
  for (File* file : files_) {
    if (file != nullptr && file->has_unsynced_writes.exchange(false) &&
        fdatasync(file->descriptor.get()) != 0) {
      write_back_result_ = make_system_error(errno, "sync", file->path.native());
    }
  }
  return write_back_result_;
}

}  // namespace rangefs

#include "storage/directory/block_files.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

namespace rangefs {
namespace {

constexpr uint64_t kMaxWriteSize = 256 << 10;
/// A log sync waits behind two batches of writeback. See `UnsyncedWrites::Batch::cost`.
constexpr uint64_t kBatchCost = 256 << 10;
/// How far ahead a pool is prepared, once it has grown by as much since the start.
constexpr uint64_t kPreparedSize = 8 << 20;
constexpr uint64_t kPreparationStepSize = 512 << 10;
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

/// fdatasync(2) of a range. On Linux, msync(2) of a shared mapping of a writable file calls the
/// file system's fsync for that range, whichever way it was written. sync_file_range(2) does not.
int sync_range(int descriptor, DataExtent range) {
  void* address = mmap(nullptr, range.length, PROT_READ, MAP_SHARED, descriptor, range.offset);
  if (address == MAP_FAILED) return fdatasync(descriptor);
  const int result = msync(address, range.length, MS_SYNC);
  const int error_number = errno;
  munmap(address, range.length);
  errno = error_number;
  return result;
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
  return files_[index] = new File{path, std::move(*descriptor), size, std::move(*mapping)};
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
    constexpr uint64_t kRegionSize = UnsyncedWrites::kRegionSize;
    const std::string_view part =
        data.substr(0, std::min(kMaxWriteSize, kRegionSize - offset % kRegionSize));
    const auto file = open_file(offset / kFileSize);
    RANGEFS_RETURN_IF_ERROR(file);
    const auto written = write_fully((*file)->descriptor.get(), offset % kFileSize, part);
    if (!written) return make_system_error(written.error(), "write", (*file)->path.native());
    if ((*file)->mapping) residency_reader_.erase_blocks({offset, part.size()});
    const std::lock_guard lock{mutex_};
    unsynced_writes_.add_write({offset, part.size()});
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
    growth_worker_.start("store-prepare", {}, [this] { return prepare_growth(); });
  }
  if (old_size / kPreparationStepSize != growth_size_ / kPreparationStepSize) growth_worker_.wake();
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

void BlockFiles::record_sync_error(const File& file, int error_number) {
  const std::lock_guard lock{mutex_};
  write_back_result_ = make_system_error(error_number, "sync", file.path.native());
}

void BlockFiles::write_back_range(DataExtent range, unsigned flags) {
  const File& file = *find_file(range.offset);
  const std::shared_lock lock{write_back_mutex_};
  const auto written =
      write_back_file(file.descriptor.get(), {range.offset % kFileSize, range.length}, flags);
  if (!written) record_sync_error(file, written.error());
}

void BlockFiles::write_back_until(uint64_t end_size, Disk::ProgressCallback on_progress) {
  std::unique_lock lock{mutex_};
  const uint64_t start_size = unsynced_writes_.get_taken_size();
  lock.unlock();
  std::deque<UnsyncedWrites::Batch> started_batches;
  uint64_t started_cost = 0;
  bool may_continue = true;
  const auto finish_batch = [&] {
    const UnsyncedWrites::Batch batch = started_batches.front();
    started_batches.pop_front();
    started_cost -= batch.cost;
    write_back_range(batch.extent, SYNC_FILE_RANGE_WAIT_AFTER);
    may_continue &=
        on_progress(static_cast<double>(std::min(batch.end_size, end_size) - start_size) /
                    static_cast<double>(end_size - start_size));
  };
  while (may_continue) {
    lock.lock();
    const auto batch = unsynced_writes_.take_batch(end_size, kBatchCost);
    lock.unlock();
    if (!batch) break;
    // The device writes the previous batch while the kernel prepares this one.
    write_back_range(batch->extent, SYNC_FILE_RANGE_WRITE);
    started_batches.push_back(*batch);
    started_cost += batch->cost;
    while (started_cost - started_batches.front().cost >= kBatchCost) finish_batch();
  }
  while (!started_batches.empty()) finish_batch();
}

void BlockFiles::write_back_blocks(Disk::ProgressCallback on_progress) {
  std::unique_lock lock{mutex_};
  const uint64_t end_size = unsynced_writes_.get_added_size();
  lock.unlock();
  write_back_until(end_size, on_progress);
}

IoResult<> BlockFiles::check_write_back() {
  const std::lock_guard lock{mutex_};
  return write_back_result_;
}

IoResult<> BlockFiles::check_block_file(uint64_t offset) const {
  if (find_file(offset) != nullptr) return {};
  return make_io_error(IoErrorKind::kIo,
                       "{}/{}{} is missing: mount its file system or put it back; if it is lost, "
                       "create an empty file with that name to use the remaining data",
                       path_.native(), prefix_, offset / kFileSize);
}

void BlockFiles::seal_blocks() {
  const std::lock_guard lock{mutex_};
  unsynced_writes_.seal_writes();
}

IoResult<> BlockFiles::sync_sealed_blocks() {
  const std::lock_guard sync_lock{sync_mutex_};
  std::unique_lock lock{mutex_};
  const uint64_t sealed_size = unsynced_writes_.get_sealed_size();
  lock.unlock();
  write_back_until(sealed_size, [](double) { return true; });
  lock.lock();
  const std::vector<DataExtent> ranges = unsynced_writes_.take_sync_ranges();
  lock.unlock();
  for (const DataExtent range : ranges) {
    const File& file = *find_file(range.offset);
    const int descriptor = file.descriptor.get();
    const int result = range.length == kFileSize
                           ? fdatasync(descriptor)
                           : sync_range(descriptor, {range.offset % kFileSize, range.length});
    if (result != 0) record_sync_error(file, errno);
  }
  // A concurrent writeback may have received the error of a sealed block.
  const std::lock_guard write_back_lock{write_back_mutex_};
  return check_write_back();
}

}  // namespace rangefs

#include "storage/support/memory_disk.h"

#include "base/check.h"

namespace rangefs {

void MemoryDisk::File::read(uint64_t offset, std::span<char> output) const {
  std::fill(output.begin(), output.end(), '\0');
  const uint64_t end_offset = offset + output.size();
  for (auto sector = cached_sectors_.lower_bound(offset - offset % kSectorSize);
       sector != cached_sectors_.end() && sector->first < end_offset; ++sector) {
    const uint64_t start_offset = std::max(offset, sector->first);
    std::copy_n(sector->second.data() + (start_offset - sector->first),
                std::min(end_offset, sector->first + kSectorSize) - start_offset,
                output.data() + (start_offset - offset));
  }
}

void MemoryDisk::File::write(uint64_t offset, std::string_view data) {
  while (!data.empty()) {
    const size_t skipped_count = offset % kSectorSize;
    Sector& sector = cached_sectors_[offset - skipped_count];
    const size_t count = data.copy(sector.data() + skipped_count, kSectorSize - skipped_count);
    unsynced_changes_.push_back({offset - skipped_count, sector});
    data.remove_prefix(count);
    offset += count;
  }
}

void MemoryDisk::File::truncate(uint64_t size) {
  apply_change(cached_sectors_, unsynced_changes_.emplace_back(Change{size}));
}

void MemoryDisk::File::apply_change(Sectors& sectors, const Change& change) {
  if (change.sector) {
    sectors[change.offset] = *change.sector;
    return;
  }
  sectors.erase(sectors.lower_bound(change.offset), sectors.end());
  const size_t kept_count = change.offset % kSectorSize;
  if (const auto last = sectors.find(change.offset - kept_count); last != sectors.end()) {
    std::fill(last->second.begin() + kept_count, last->second.end(), '\0');
  }
}

void MemoryDisk::File::persist(std::mt19937_64& random, uint64_t survival_percent) {
  if (unsynced_changes_.empty()) return;
  std::erase_if(unsynced_changes_,
                [&](const Change&) { return random() % 100 >= survival_percent; });
  sync();
  cached_sectors_ = durable_sectors_;
}

void MemoryDisk::File::sync() {
  for (const Change& change : unsynced_changes_) apply_change(durable_sectors_, change);
  unsynced_changes_.clear();
}

void MemoryDisk::crash(uint64_t seed) {
  clear_failures();
  const std::lock_guard lock{mutex_};
  constexpr std::array<uint64_t, 4> kSurvivalPercents = {0, 50, 90, 100};
  std::mt19937_64 random{seed};
  log_.persist(random, kSurvivalPercents[random() % kSurvivalPercents.size()]);
  log_bytes_ = std::min(log_bytes_, durable_log_bytes_);
  data_sector_count_ = 0;
  for (auto& [file_id, file] : data_files_) {
    file.persist(random, kSurvivalPercents[random() % kSurvivalPercents.size()]);
    data_sector_count_ += file.get_sectors().size();
  }
}

void MemoryDisk::inject_failure(DiskOperation operation, IoErrorKind kind, uint64_t skip_count) {
  const std::lock_guard lock{mutex_};
  failures_[operation] = {kind, skip_count};
}

void MemoryDisk::fail_after_operations(uint64_t count) {
  const std::lock_guard lock{mutex_};
  remaining_operation_count_ = count;
}

void MemoryDisk::clear_failures() {
  const std::lock_guard lock{mutex_};
  failures_.clear();
  remaining_operation_count_.reset();
}

void MemoryDisk::set_ignores_log_sync(bool ignores_log_sync) {
  const std::lock_guard lock{mutex_};
  ignores_log_sync_ = ignores_log_sync;
}

void MemoryDisk::evict_cache() {
  const std::lock_guard lock{mutex_};
  for (auto& [file_id, file] : data_files_) file.is_cached = false;
}

void MemoryDisk::set_capacity(uint64_t byte_count) {
  const std::lock_guard lock{mutex_};
  capacity_bytes_ = byte_count;
}

void MemoryDisk::corrupt_log(uint64_t offset) {
  const std::lock_guard lock{mutex_};
  char byte = 0;
  log_.read(offset, {&byte, 1});
  byte = static_cast<char>(~byte);
  log_.write(offset, {&byte, 1});
  log_.sync();
}

IoResult<> MemoryDisk::begin_operation(DiskOperation operation) {
  if (remaining_operation_count_ && operation != DiskOperation::kReadData) {
    if (*remaining_operation_count_ == 0) return make_io_error(IoErrorKind::kIo, "power is off");
    --*remaining_operation_count_;
  }
  const auto failure = failures_.find(operation);
  if (failure == failures_.end()) return {};
  if (failure->second.skip_count == 0) {
    return make_io_error(failure->second.kind, "injected failure of disk operation {}",
                         static_cast<int>(operation));
  }
  --failure->second.skip_count;
  return {};
}

uint64_t MemoryDisk::get_available_bytes() const {
  return capacity_bytes_ -
         std::min(capacity_bytes_, reserve_bytes_ + data_sector_count_ * File::kSectorSize);
}

IoResult<SpaceUsage> MemoryDisk::query_space() {
  const std::lock_guard lock{mutex_};
  return SpaceUsage{.total_bytes = capacity_bytes_,
                    .available_bytes = get_available_bytes(),
                    .available_file_count = UINT32_MAX};
}

IoResult<> MemoryDisk::resize_reserve(uint64_t byte_count) {
  const std::lock_guard lock{mutex_};
  if (byte_count > reserve_bytes_ + get_available_bytes()) {
    return make_system_error(ENOSPC, "allocate the reserve on", get_name());
  }
  reserve_bytes_ = byte_count;
  return {};
}

IoResult<> MemoryDisk::create_log(uint64_t byte_count) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kWriteLog));
  log_ = {};
  log_bytes_ = durable_log_bytes_ = byte_count;
  return {};
}

IoResult<> MemoryDisk::resize_log(uint64_t byte_count) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kResizeLog));
  log_.truncate(byte_count);
  log_bytes_ = byte_count;
  return {};
}

IoResult<> MemoryDisk::read_log(uint64_t offset, std::span<char> output) {
  const std::lock_guard lock{mutex_};
  RANGEFS_CHECK(offset + output.size() <= log_bytes_);
  log_.read(offset, output);
  return {};
}

IoResult<> MemoryDisk::write_log(uint64_t offset, std::string_view data) {
  const std::lock_guard lock{mutex_};
  RANGEFS_CHECK(offset + data.size() <= log_bytes_);
  RANGEFS_CHECK(offset % kLogBlockSize == 0 && data.size() % kLogBlockSize == 0);
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kWriteLog));
  log_.write(offset, data);
  return {};
}

IoResult<> MemoryDisk::sync_log() {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kSyncLog));
  if (!ignores_log_sync_) log_.sync();
  durable_log_bytes_ = log_bytes_;
  return {};
}

IoResult<> MemoryDisk::read_data(FileId file_id, uint64_t offset, std::span<char> output,
                                 ReadMode mode) {
  const std::lock_guard lock{mutex_};
  File& file = data_files_[file_id];
  if (!file.is_cached && mode == ReadMode::kCachedOnly) {
    return make_io_error(IoErrorKind::kWouldBlock, "file {} is not cached", file_id);
  }
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kReadData));
  file.is_cached = true;
  file.read(offset, output);
  return {};
}

IoResult<> MemoryDisk::write_data(FileId file_id, uint64_t offset, std::string_view data) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kWriteData));
  if (data.size() > get_available_bytes()) return make_system_error(ENOSPC, "write to", get_name());
  File& file = data_files_[file_id];
  data_sector_count_ -= file.get_sectors().size();
  file.write(offset, data);
  data_sector_count_ += file.get_sectors().size();
  return {};
}

IoResult<> MemoryDisk::truncate_data(FileId file_id, uint64_t size) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kWriteData));
  File& file = data_files_[file_id];
  data_sector_count_ -= file.get_sectors().size();
  file.truncate(size);
  data_sector_count_ += file.get_sectors().size();
  return {};
}

IoResult<DataExtent> MemoryDisk::find_data_extent(FileId file_id, uint64_t offset) {
  const std::lock_guard lock{mutex_};
  const File::Sectors& sectors = data_files_[file_id].get_sectors();
  auto sector = sectors.lower_bound(offset - offset % File::kSectorSize);
  if (sector == sectors.end()) return DataExtent{};
  const uint64_t start_offset = std::max(offset, sector->first);
  uint64_t end_offset = sector->first;
  for (; sector != sectors.end() && sector->first == end_offset; ++sector) {
    end_offset += File::kSectorSize;
  }
  return DataExtent{start_offset, end_offset - start_offset};
}

IoResult<std::vector<FileId>> MemoryDisk::list_data_files() {
  const std::lock_guard lock{mutex_};
  std::vector<FileId> file_ids;
  for (const auto& [file_id, file] : data_files_) {
    if (!file.get_sectors().empty()) file_ids.push_back(file_id);
  }
  return file_ids;
}

IoResult<> MemoryDisk::sync_data() {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kSyncData));
  for (auto& [file_id, file] : data_files_) file.sync();
  return {};
}

IoResult<> MemoryDisk::scan_metadata(RowVisitor visitor) {
  const std::lock_guard lock{rows_mutex_};
  for (const auto& [key, value] : rows_) RANGEFS_RETURN_IF_ERROR(visitor(key, value));
  return {};
}

IoResult<> MemoryDisk::commit_metadata(const MetadataDelta& delta) {
  const std::scoped_lock lock{mutex_, rows_mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kCommitMetadata));
  if (delta.erases_all_rows) rows_.clear();
  for (const MetadataKey& key : delta.erased_keys) {
    auto row = rows_.lower_bound(key);
    while (row != rows_.end() && key.covers(row->first)) row = rows_.erase(row);
  }
  for (const auto& [key, value] : delta.rows) rows_[key] = value;
  return {};
}

StoreOptions make_stepped_options(uint64_t seed) {
  return {.has_threads = false,
          .log_bytes = uint64_t{1} << 20,
          .write_buffer_bytes = uint64_t{256} << 10,
          .random_seed = seed,
          .wall_clock = [microseconds = std::make_shared<std::atomic<int64_t>>(0)] {
            const int64_t now = ++*microseconds;
            return Timestamp{1'800'000'000 + now / 1'000'000,
                             static_cast<uint32_t>(now % 1'000'000 * 1000)};
          }};
}

}  // namespace rangefs

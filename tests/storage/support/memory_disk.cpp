#include "storage/support/memory_disk.h"

#include <atomic>

#include "base/check.h"

namespace rangefs {

void MemoryDisk::File::read(uint64_t offset, std::span<char> output) const {
  RANGEFS_CHECK(offset % kBlockSize == 0 && output.size() % kBlockSize == 0);
  std::fill(output.begin(), output.end(), '\0');
  for (auto block = cached_blocks_.lower_bound(offset);
       block != cached_blocks_.end() && block->first < offset + output.size(); ++block) {
    std::copy_n(block->second->data(), kBlockSize, output.data() + (block->first - offset));
  }
}

void MemoryDisk::File::write(uint64_t offset, std::string_view data) {
  RANGEFS_CHECK(offset % kBlockSize == 0 && data.size() % kBlockSize == 0);
  for (; !data.empty(); offset += kBlockSize, data.remove_prefix(kBlockSize)) {
    const auto block = std::make_shared<Block>();
    data.copy(block->data(), kBlockSize);
    cached_blocks_[offset] = block;
    unsynced_changes_.emplace_back(offset, block);
  }
}

void MemoryDisk::File::erase(uint64_t offset, uint64_t end_offset) {
  for (auto block = cached_blocks_.lower_bound(offset);
       block != cached_blocks_.end() && block->first < end_offset;
       block = cached_blocks_.erase(block)) {
    unsynced_changes_.emplace_back(block->first, nullptr);
  }
}

void MemoryDisk::File::persist(std::mt19937_64& random, uint64_t survival_percent) {
  sealed_count_ = 0;
  for (const auto& [offset, block] : std::exchange(unsynced_changes_, {})) {
    if (!block) {
      if (random() % 100 < survival_percent) durable_blocks_.erase(offset);
      continue;
    }
    std::shared_ptr<const Block>& durable_block = durable_blocks_[offset];
    const auto torn_block = std::make_shared<Block>(durable_block ? *durable_block : Block{});
    for (size_t index = 0; index < kBlockSize; index += kSectorSize) {
      if (random() % 100 >= survival_percent) continue;
      std::copy_n(block->data() + index, kSectorSize, torn_block->data() + index);
    }
    durable_block = torn_block;
  }
  cached_blocks_ = durable_blocks_;
}

void MemoryDisk::File::sync() {
  seal();
  sync_sealed();
}

void MemoryDisk::File::sync_sealed() {
  const auto changes = std::exchange(unsynced_changes_, {});
  const size_t count = std::exchange(sealed_count_, 0);
  for (const auto& change : std::span{changes}.subspan(count)) unsynced_changes_.push_back(change);
  for (const auto& [offset, block] : std::span{changes}.first(count)) {
    if (block) {
      durable_blocks_[offset] = block;
    } else {
      durable_blocks_.erase(offset);
    }
  }
}

void MemoryDisk::crash(uint64_t seed) {
  clear_failures();
  const std::lock_guard lock{mutex_};
  constexpr std::array<uint64_t, 4> kSurvivalPercents = {0, 50, 90, 100};
  std::mt19937_64 random{seed};
  log_.persist(random, kSurvivalPercents[random() % kSurvivalPercents.size()]);
  log_bytes_ = std::min(log_bytes_, durable_log_bytes_);
  pool_.persist(random, kSurvivalPercents[random() % kSurvivalPercents.size()]);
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
  for (const auto& [offset, block] : pool_.get_blocks()) uncached_offsets_.insert(offset);
}

void MemoryDisk::set_capacity(uint64_t byte_count) {
  const std::lock_guard lock{mutex_};
  capacity_bytes_ = byte_count;
}

void MemoryDisk::corrupt_log(uint64_t offset) {
  const std::lock_guard lock{mutex_};
  const uint64_t block_offset = offset - offset % kBlockSize;
  std::string block(kBlockSize, '\0');
  log_.read(block_offset, block);
  block[offset - block_offset] ^= '\xff';
  log_.write(block_offset, block);
  log_.sync();
}

void MemoryDisk::replace_block(uint64_t offset, std::string_view block) {
  const std::lock_guard lock{mutex_};
  pool_.write(offset, block);
  pool_.sync();
}

std::vector<uint64_t> MemoryDisk::find_blocks(std::string_view pattern, bool is_in_history) {
  const std::lock_guard lock{mutex_};
  std::vector<uint64_t> offsets;
  for (const auto& [offset, block] : pool_.get_blocks()) {
    if ((offset >= kHistoryOffset) == is_in_history &&
        std::string_view{block->data(), kBlockSize}.find(pattern) != std::string_view::npos) {
      offsets.push_back(offset);
    }
  }
  return offsets;
}

void MemoryDisk::set_ignores_block_writes(bool ignores_block_writes) {
  const std::lock_guard lock{mutex_};
  ignores_block_writes_ = ignores_block_writes;
}

uint64_t MemoryDisk::get_read_count() {
  const std::lock_guard lock{mutex_};
  return read_count_;
}

uint64_t MemoryDisk::get_cold_read_count() {
  const std::lock_guard lock{mutex_};
  return cold_read_count_;
}

uint64_t MemoryDisk::get_checkpoint_bytes() {
  const std::lock_guard lock{mutex_};
  uint64_t size = 0;
  for (const std::string& record : checkpoints_) size += record.size();
  return size;
}

uint64_t MemoryDisk::get_pool_bytes() {
  const std::lock_guard lock{mutex_};
  return pool_.get_blocks().size() * kBlockSize;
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
         std::min(capacity_bytes_, reserve_bytes_ + pool_.get_blocks().size() * kBlockSize);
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
  // Like the real disk, it keeps the frames of a log of the same size.
  if (byte_count != log_bytes_) log_ = {};
  log_bytes_ = durable_log_bytes_ = byte_count;
  return {};
}

IoResult<> MemoryDisk::resize_log(uint64_t byte_count) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kResizeLog));
  log_.erase(byte_count, UINT64_MAX);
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

IoResult<> MemoryDisk::write_log_mark(std::string_view mark) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kWriteMark));
  log_mark_ = mark;
  return {};
}

IoResult<std::string> MemoryDisk::read_log_mark() {
  const std::lock_guard lock{mutex_};
  return log_mark_;
}

IoResult<> MemoryDisk::read_blocks(uint64_t offset, std::span<char> output, ReadMode mode) {
  const std::lock_guard lock{mutex_};
  const auto first = uncached_offsets_.lower_bound(offset);
  const auto end = uncached_offsets_.lower_bound(offset + output.size());
  if (first != end && mode == ReadMode::kCachedOnly) {
    return make_io_error(IoErrorKind::kWouldBlock, "byte {} of the pool is not cached", *first);
  }
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kReadData));
  for (size_t start = 0; is_block_unreadable && start < output.size(); start += kBlockSize) {
    if (is_block_unreadable(offset + start)) return make_system_error(EIO, "read", get_name());
  }
  if (!pool_.get_blocks().contains(offset)) {
    return make_io_error(IoErrorKind::kCorrupt, "byte {} of the pool was never written", offset);
  }
  if (first != end) ++cold_read_count_;
  if (mode == ReadMode::kBlocking) uncached_offsets_.erase(first, end);
  ++read_count_;
  pool_.read(offset, output);
  return {};
}

void MemoryDisk::read_ahead(DataExtent extent) {
  const std::lock_guard lock{mutex_};
  uncached_offsets_.erase(uncached_offsets_.lower_bound(extent.offset),
                          uncached_offsets_.lower_bound(extent.offset + extent.length));
}

IoResult<> MemoryDisk::write_blocks(uint64_t offset, std::string_view data) {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kWriteData));
  const File::Blocks& blocks = pool_.get_blocks();
  const size_t allocated_count =
      std::distance(blocks.lower_bound(offset), blocks.lower_bound(offset + data.size()));
  if (data.size() - allocated_count * kBlockSize > get_available_bytes()) {
    return make_system_error(ENOSPC, "write to", get_name());
  }
  if (!ignores_block_writes_) pool_.write(offset, data);
  uncached_offsets_.erase(uncached_offsets_.lower_bound(offset),
                          uncached_offsets_.lower_bound(offset + data.size()));
  return {};
}

void MemoryDisk::discard_blocks(DataExtent extent) {
  const std::lock_guard lock{mutex_};
  if (begin_operation(DiskOperation::kWriteData)) {
    pool_.erase(extent.offset, extent.offset + extent.length);
  }
}

IoResult<> MemoryDisk::sync_blocks() {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kSyncData));
  pool_.sync();
  return {};
}

void MemoryDisk::seal_blocks() {
  std::unique_lock lock{mutex_};
  pool_.seal();
  lock.unlock();
  if (seal_hook) seal_hook();
}

IoResult<> MemoryDisk::sync_sealed_blocks() {
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kSyncData));
  pool_.sync_sealed();
  return {};
}

IoResult<> MemoryDisk::read_checkpoints(RecordVisitor visitor) {
  const std::lock_guard lock{mutex_};
  staged_checkpoints_.clear();
  for (const std::string& record : checkpoints_) RANGEFS_RETURN_IF_ERROR(visitor(record));
  return {};
}

IoResult<> MemoryDisk::append_checkpoint(std::string_view record) {
  if (checkpoint_hook) checkpoint_hook();
  const std::lock_guard lock{mutex_};
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kCommitMetadata));
  checkpoints_.emplace_back(record);
  return {};
}

IoResult<> MemoryDisk::replace_checkpoints(std::string_view record) {
  const std::lock_guard lock{mutex_};
  staged_checkpoints_.clear();
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kCommitMetadata));
  checkpoints_ = {std::string{record}};
  return {};
}

IoResult<> MemoryDisk::stage_checkpoint(std::string_view record, bool is_first) {
  const std::lock_guard lock{mutex_};
  if (is_first) staged_checkpoints_.clear();
  if (!is_first && staged_checkpoints_.empty())
    return make_io_error(IoErrorKind::kWouldBlock, "no record is staged");
  staged_checkpoints_.emplace_back(record);
  auto staged = begin_operation(DiskOperation::kStageMetadata);
  if (!staged) staged_checkpoints_.clear();
  return staged;
}

IoResult<> MemoryDisk::commit_staged_checkpoints() {
  const std::lock_guard lock{mutex_};
  std::vector<std::string> records = std::exchange(staged_checkpoints_, {});
  if (records.empty()) return make_io_error(IoErrorKind::kWouldBlock, "no record is staged");
  RANGEFS_RETURN_IF_ERROR(begin_operation(DiskOperation::kStageMetadata));
  checkpoints_ = std::move(records);
  ++staged_commit_count_;
  return {};
}

uint64_t MemoryDisk::get_staged_commit_count() {
  const std::lock_guard lock{mutex_};
  return staged_commit_count_;
}

StoreOptions make_stepped_options(uint64_t seed) {
  return {.has_threads = false,
          .log_bytes = uint64_t{1} << 20,
          .write_buffer_bytes = uint64_t{256} << 10,
          .archive_threshold = 1 + seed % 3 * 3,
          .recent_entry_budget = seed % 4 == 0 ? size_t{1024} : 0,
          .compaction_slice_bytes = seed % 2 == 0 ? size_t{128} << seed / 2 % 4 : size_t{1} << 20,
          .random_seed = seed,
          .wall_clock = [microseconds = std::make_shared<std::atomic<int64_t>>(0)] {
            const int64_t now = ++*microseconds;
            return Timestamp{1'800'000'000 + now / 1'000'000,
                             static_cast<uint32_t>(now % 1'000'000 * 1000)};
          }};
}

}  // namespace rangefs

#include "storage/migration/data_migrator.h"

#include <spdlog/spdlog.h>

namespace rangefs {
namespace {

constexpr uint64_t kBlocksPerStep = 256;
/// The most that is stored twice.
constexpr uint64_t kMaxUnreclaimedBytes = uint64_t{256} << 20;
/// A step, with its index nodes.
constexpr uint64_t kMinSpareBytes = 2 * kBlocksPerStep * kBlockSize;

}  // namespace

DataMigrator::DataMigrator(AppliedState& state, std::function<void()> request_checkpoint)
    : state_(state),
      legacy_(state.disk.get_legacy_files()),
      request_checkpoint_(std::move(request_checkpoint)) {
  if (legacy_ == nullptr) return;
  const std::lock_guard lock{state_.mutex};
  for (const auto& [key, version] : state_.files.get_maps().get_versions()) {
    // The oldest version of a file needs the most.
    if (version.value->legacy_size == 0 ||
        (!files_.empty() && files_.back().file_id == key.key.id)) {
      continue;
    }
    files_.push_back({key.key.id, get_needed_size(key.key.id)});
    remaining_bytes_ += files_.back().size;
  }
}

uint64_t DataMigrator::get_needed_size(FileId file_id) const {
  uint64_t size = 0;
  for (const VersionKey& key : state_.files.list_versions(file_id)) {
    size = std::max(size, state_.files.get_maps().get_versions().at(key).value->legacy_size);
  }
  return size;
}

// A crash may have left data files, or their ends, that no checkpoint needs.
IoResult<> DataMigrator::list_files() {
  const auto file_ids = legacy_->list_data_files();
  RANGEFS_RETURN_IF_ERROR(file_ids);
  absl::btree_set<FileId> unneeded_ids{file_ids->begin(), file_ids->end()};
  for (const DataFile& file : files_) unneeded_ids.erase(file.file_id);
  for (const FileId file_id : unneeded_ids) files_.push_front({file_id, 1});
  remaining_bytes_ += unneeded_ids.size();
  has_listed_files_ = true;
  return {};
}

IoResult<> DataMigrator::list_extents(FileId file_id, uint64_t size) {
  const auto data_size = legacy_->get_data_size(file_id);
  RANGEFS_RETURN_IF_ERROR(data_size);
  const uint64_t end = *data_size < size ? *data_size / kBlockSize : count_blocks(size);
  if (*data_size < size) {
    // The data file may return, as when its file system is not mounted.
    const IoError error{IoErrorKind::kCorrupt,
                        fmt::format("data/{} has {} of {} bytes", file_id, *data_size, size)};
    const std::lock_guard lock{state_.mutex};
    RANGEFS_RETURN_IF_ERROR(verify_index(file_id, {end, count_blocks(size)}, &error));
  }
  std::vector<BlockRange> extents;
  for (uint64_t index = 0; index < end; index = extents.back().end) {
    const auto extent = legacy_->find_data_extent(file_id, index * kBlockSize);
    RANGEFS_RETURN_IF_ERROR(extent);
    const BlockRange range = BlockRange::cover_extent(*extent);
    if (extent->length == 0 || range.first >= end) break;
    extents.push_back({range.first, std::min(range.end, end)});
  }
  extents_ = std::move(extents);
  return {};
}

void DataMigrator::postpone_file() {
  const auto file = files_.begin() + static_cast<ptrdiff_t>(copied_file_count_);
  std::rotate(file, file + 1, files_.end());
  extents_.reset();
}

IoResult<> DataMigrator::verify_index(FileId file_id, BlockRange range,
                                      const IoError* read_error) const {
  if (state_.files.get_retained_blocks().has_records(file_id)) {
    return make_io_error(IoErrorKind::kIo, "file {} has changes to unreadable blocks", file_id);
  }
  IoResult<> result;
  for (const VersionKey& key : state_.files.list_versions(file_id)) {
    TreeWalker walker{state_.writer, *state_.files.get_maps().get_versions().at(key).value};
    walker.visit_runs(range, std::nullopt, [&](const BlockRun& run) {
      if (run.kind == BlockRun::Kind::kUnreadable) {
        result = tl::make_unexpected(walker.get_node_error());
      } else if (run.kind == BlockRun::Kind::kLegacy && read_error != nullptr) {
        result = tl::make_unexpected(*read_error);
      }
      if (!result && key.is_current()) state_.damage.add_damage({file_id}, run.range, false);
      return result.has_value();
    });
  }
  return result;
}

IoResult<uint64_t> DataMigrator::copy_last_extent(FileId file_id, uint64_t needed_size) {
  if (!extents_) RANGEFS_RETURN_IF_ERROR(list_extents(file_id, needed_size));
  // The last blocks with data, in descending order, and their contents if a version needs them.
  std::vector<std::pair<uint64_t, const char*>> blocks;
  std::string buffer(kBlocksPerStep * kBlockSize, '\0');
  std::vector<BlockRange> extents = std::move(*std::exchange(extents_, std::nullopt));
  const auto read_blocks = [&](BlockRange range, char* output) {
    const auto [offset, length] = range.get_extent();
    return legacy_->read_data(file_id, offset, {output, std::min(length, needed_size - offset)},
                              ReadMode::kBlocking);
  };
  while (!extents.empty() && blocks.size() < kBlocksPerStep) {
    const uint64_t first = extents.back().first;
    const uint64_t end = std::max(first, std::min(extents.back().end, count_blocks(needed_size)));
    const BlockRange range{end - std::min(end - first, kBlocksPerStep - blocks.size()), end};
    char* output = buffer.data() + blocks.size() * kBlockSize;
    const auto read = range.get_count() > 0 ? read_blocks(range, output) : IoResult<>{};
    for (uint64_t index = range.end; index-- > range.first;) {
      char* block = output + (index - range.first) * kBlockSize;
      if (const auto block_read = read ? read : read_blocks({index, index + 1}, block);
          !block_read) {
        const std::lock_guard lock{state_.mutex};
        RANGEFS_RETURN_IF_ERROR(verify_index(file_id, {index, index + 1}, &block_read.error()));
      }
      blocks.emplace_back(index, block);
    }
    extents.back().end = range.first;
    if (range.first == first) extents.pop_back();
  }
  std::reverse(blocks.begin(), blocks.end());
  const uint64_t remaining_size = extents.empty() ? 0 : blocks.front().first * kBlockSize;

  const std::lock_guard lock{state_.mutex};
  RANGEFS_RETURN_IF_ERROR(
      verify_index(file_id, {remaining_size / kBlockSize, count_blocks(needed_size)}));
  extents_ = std::move(extents);
  std::vector<BlockPointer> pointers(blocks.size());  // Shared by the versions.
  bool is_complete = true;
  for (const VersionKey& key : state_.files.list_versions(file_id)) {
    state_.files.rewrite_version(key, [&](BlockMap& map, TreeEditor& editor) {
      std::vector<BlockEntry> entries;
      TreeWalker walker{state_.writer, map};
      for (size_t index = 0; index < blocks.size(); ++index) {
        const auto [block_index, data] = blocks[index];
        const BlockRun run = walker.find_run(block_index);
        is_complete &= run.kind != BlockRun::Kind::kUnreadable;
        if (run.kind != BlockRun::Kind::kLegacy) continue;
        if (pointers[index].is_unwritten()) {
          pointers[index] = state_.writer.store_block({data, kBlockSize}, 0);
        }
        entries.push_back({static_cast<uint32_t>(block_index), pointers[index]});
      }
      editor.put_entries(entries);
    });
  }
  // Otherwise a block below that node would be a hole once the node is readable again.
  if (!is_complete || state_.files.get_retained_blocks().has_records(file_id)) {
    RANGEFS_RETURN_IF_ERROR(state_.publish_changes());
    return make_io_error(IoErrorKind::kIo, "an index node of file {} is unreadable", file_id);
  }
  for (const VersionKey& key : state_.files.list_versions(file_id)) {
    state_.files.rewrite_version(key, [&](BlockMap& map, TreeEditor&) {
      map.legacy_size = std::min(map.legacy_size, remaining_size);
    });
  }
  RANGEFS_RETURN_IF_ERROR(state_.publish_changes());
  return blocks.size() * kBlockSize;
}

bool DataMigrator::plan_truncations(size_t file_count) {
  const std::lock_guard lock{state_.mutex};
  for (size_t index = 0; index < std::min(file_count, files_.size()); ++index) {
    const uint64_t size = get_needed_size(files_[index].file_id);
    if (size < files_[index].size) truncations_.emplace_back(index, size);
  }
  unreclaimed_bytes_ = 0;
  if (truncations_.empty()) return false;
  truncation_checkpoint_count_ = state_.counters.encoded_checkpoint_count + 1;
  request_checkpoint_();
  return true;
}

IoResult<> DataMigrator::truncate_files() {
  for (size_t count = 0; count < kBlocksPerStep && !truncations_.empty(); ++count) {
    const auto [index, size] = truncations_.back();
    RANGEFS_RETURN_IF_ERROR(legacy_->truncate_data(files_[index].file_id, size));
    remaining_bytes_ -= std::exchange(files_[index].size, size) - size;
    truncations_.pop_back();
  }
  for (; truncations_.empty() && copied_file_count_ > 0; --copied_file_count_) files_.pop_front();
  return {};
}

IoResult<std::optional<uint64_t>> DataMigrator::run_step(uint64_t spare_bytes) {
  if (!has_listed_files_) RANGEFS_RETURN_IF_ERROR(list_files());
  if (!truncations_.empty()) {
    if (state_.counters.committed_checkpoint_count < truncation_checkpoint_count_) {
      return std::nullopt;
    }
    RANGEFS_RETURN_IF_ERROR(truncate_files());
    return 0;
  }
  // Files that clients have deleted may free enough.
  if (spare_bytes < kMinSpareBytes && plan_truncations(files_.size())) return 0;
  if ((copied_file_count_ == files_.size() || unreclaimed_bytes_ >= kMaxUnreclaimedBytes) &&
      plan_truncations(copied_file_count_ + 1)) {
    return 0;
  }
  if (copied_file_count_ == files_.size()) {
    RANGEFS_RETURN_IF_ERROR(std::exchange(legacy_, nullptr)->remove_directory());
    spdlog::info("all data of {} is in format version 2", state_.disk.get_name());
    return 0;
  }
  const FileId file_id = files_[copied_file_count_].file_id;
  std::unique_lock lock{state_.mutex};
  const uint64_t needed_size = get_needed_size(file_id);
  lock.unlock();
  if (needed_size == 0) {
    ++copied_file_count_;
    extents_.reset();
    return 0;
  }
  if (spare_bytes < kMinSpareBytes)
    return make_system_error(ENOSPC, "write to", state_.disk.get_name());
  const auto byte_count = copy_last_extent(file_id, needed_size);
  if (!byte_count) {
    postpone_file();
    plan_truncations(files_.size());
  }
  RANGEFS_RETURN_IF_ERROR(byte_count);
  unreclaimed_bytes_ += *byte_count;
  return *byte_count;
}

std::optional<uint64_t> DataMigrator::migrate_data(uint64_t spare_bytes) {
  if (legacy_ == nullptr) return std::nullopt;
  const auto result = run_step(spare_bytes);
  if (!std::exchange(has_warned_, !result) && !result) {
    spdlog::warn("the migration from format version 1 is delayed: {}", result.error().message);
  }
  return result.value_or(std::nullopt);
}

}  // namespace rangefs

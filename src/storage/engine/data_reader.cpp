#include "storage/engine/data_reader.h"

#include <spdlog/spdlog.h>

namespace rangefs {
namespace {

/// Bounds the time of one search.
constexpr uint64_t kMaxExtentBlockCount = 65536;

}  // namespace

StoreResult<ReadOutcome> DataReader::read_file(FileId file_id, uint64_t offset,
                                               std::span<char> output) {
  const auto plan = files_.read_buffered_data(file_id, offset, output);
  RANGEFS_RETURN_IF_ERROR(plan);
  if (plan->disk_extents.empty()) return plan->outcome;
  const auto read_extents = [&](FileReader& reader) -> IoResult<> {
    for (const DataExtent& extent : plan->disk_extents) {
      RANGEFS_RETURN_IF_ERROR(
          reader.read_range(extent.offset, output.subspan(extent.offset - offset, extent.length)));
    }
    return {};
  };
  if (applied_.read_version(file_id, kCurrentPosition, ReadMode::kCachedOnly, read_extents)) {
    return plan->outcome;
  }
  // Damage takes the same path as a cache miss, because a repair has to block.
  return tl::make_unexpected(StoreError::kWouldBlock);
}

IoResult<> DataReader::read_stored_extents(FileId file_id, uint64_t offset, const ReadPlan& plan,
                                           std::span<char> output) {
  for (const DataExtent& extent : plan.disk_extents) {
    RANGEFS_RETURN_IF_ERROR(
        repairer_.read_range(file_id, kCurrentPosition, extent.offset,
                             output.subspan(extent.offset - offset, extent.length)));
  }
  return {};
}

IoResult<> DataReader::read_file_blocking(FileId file_id, uint64_t offset, std::span<char> output) {
  const auto plan = files_.read_buffered_data(file_id, offset, output);
  if (!plan || plan->outcome.byte_count != output.size()) {
    return make_io_error(IoErrorKind::kInvalid, "file {} has no {} bytes at offset {}", file_id,
                         output.size(), offset);
  }
  return read_stored_extents(file_id, offset, *plan, output);
}

bool DataReader::load_range(FileId file_id, uint64_t offset, size_t length) {
  const auto buffer = std::make_unique_for_overwrite<char[]>(length);
  const auto plan = files_.read_buffered_data(file_id, offset, {buffer.get(), length});
  if (!plan) return true;
  const auto read = read_stored_extents(file_id, offset, *plan, {buffer.get(), length});
  if (read) return true;
  spdlog::error("{}", read.error().message);
  return read.error().kind == IoErrorKind::kWouldBlock;
}

StoreResult<DataExtent> DataReader::find_data_range(FileId file_id, uint64_t offset, ReadMode mode,
                                                    uint64_t end_offset) {
  const auto file = files_.get_metadata(file_id);
  RANGEFS_RETURN_IF_ERROR(file);
  if (file->type != FileType::kRegular) {
    return tl::make_unexpected(get_data_access_error(file->type));
  }
  end_offset = std::min(end_offset, file->size);
  if (offset >= end_offset || file->space_used == 0) return DataExtent{};
  const BlockRange range{offset / kBlockSize, count_blocks(end_offset)};
  auto changes = files_.list_buffered_changes(file_id, range.get_extent());
  changes.push_back({.extent = {range.end * kBlockSize, 0}});
  const SharedBlockMap map = applied_.files.find_published_map(file_id);
  const BlockSource source{applied_.disk, mode};
  FileReader reader{source, file_id, *map};

  BlockRange result;
  // Returns whether the result may continue after `blocks`.
  const auto add_blocks = [&](BlockRange blocks) {
    if (blocks.get_count() == 0) return true;
    if (result.get_count() == 0) result = blocks;
    if (blocks.first > result.end) return false;
    result.end = std::max(result.end, blocks.end);
    return result.get_count() < kMaxExtentBlockCount;
  };
  uint64_t gap_offset = range.first * kBlockSize;
  for (const BufferedChange& change : changes) {
    BlockRange gap = BlockRange::cover_extent({gap_offset, change.extent.offset - gap_offset});
    if (gap_offset == change.extent.offset) gap.end = gap.first;
    bool may_continue = true;
    while (may_continue && gap.get_count() > 0) {
      const BlockRange blocks = reader.find_data_blocks(gap, kMaxExtentBlockCount);
      may_continue = add_blocks(blocks);
      gap.first = blocks.end;
    }
    if (!may_continue ||
        (change.has_data && !add_blocks(BlockRange::cover_extent(change.extent)))) {
      break;
    }
    gap_offset = change.extent.offset + change.extent.length;
  }
  if (mode == ReadMode::kCachedOnly && result.get_count() >= kMaxExtentBlockCount) {
    result.end = range.end;
  }
  return result.clip_extent(offset, end_offset);
}

bool DataReader::has_data(FileId file_id, DataExtent range) {
  const BlockRange blocks = BlockRange::cover_extent(range);
  const auto data = find_data_range(file_id, blocks.first * kBlockSize, ReadMode::kCachedOnly,
                                    blocks.end * kBlockSize);
  return data && data->length > 0 &&
         BlockRange::cover_extent(*data).get_count() == blocks.get_count();
}

uint64_t DataReader::get_lost_length(FileId file_id, uint64_t offset) {
  const uint64_t size = files_.get_metadata(file_id).value_or(FileMetadata{}).size;
  const uint64_t length = repairer_.get_lost_length(file_id, kCurrentPosition, offset, size);
  if (length == 0) return 0;
  const auto changes = files_.list_buffered_changes(file_id, {offset, length});
  const uint64_t end_offset = changes.empty() ? offset + length : changes.front().extent.offset;
  // A write may have left the buffer since the first search.
  return repairer_.get_lost_length(file_id, kCurrentPosition, offset, end_offset);
}

std::vector<DataExtent> DataReader::list_changed_ranges(const FileMetadata& file,
                                                        uint64_t since_change, size_t max_count) {
  const BlockRange range{0, count_blocks(file.size)};
  const auto changes = files_.list_buffered_changes(file.file_id, range.get_extent());
  const SharedBlockMap map = applied_.files.find_published_map(file.file_id);
  const BlockSource source{applied_.disk, ReadMode::kCachedOnly};
  std::vector<BlockRange> ranges;
  FileReader{source, file.file_id, *map}.list_changed_blocks(range, since_change, max_count,
                                                             ranges);
  for (const BufferedChange& change : changes) {
    if (change.position > since_change) ranges.push_back(BlockRange::cover_extent(change.extent));
  }
  std::ranges::sort(ranges, {}, &BlockRange::first);

  std::vector<DataExtent> extents;
  for (const BlockRange blocks : ranges) {
    const DataExtent extent = blocks.clip_extent(0, file.size);
    if (extents.empty() || (extents.size() < max_count &&
                            extent.offset > extents.back().offset + extents.back().length)) {
      extents.push_back(extent);
    }
    DataExtent& last = extents.back();
    last.length = std::max(last.length, extent.offset + extent.length - last.offset);
  }
  return extents;
}

}  // namespace rangefs

#include "storage/snapshot/pinned_view.h"

namespace rangefs {
namespace {

using Rows = AppliedState::Rows;

constexpr size_t kRowsPerLock = 512;
constexpr uint64_t kMaxExtentBlockCount = 65536;

}  // namespace

PinnedView::PinnedView(AppliedState& state, Repairer& repairer,
                       std::optional<LogPosition> snapshot_position)
    : state_(state),
      repairer_(repairer),
      is_snapshot_(snapshot_position.has_value()),
      cursor_(snapshot_position ? LogCursor{*snapshot_position} : state.header.anchor.cursor),
      epochs_(state.header.epochs) {
  (is_snapshot_ ? state.pins.snapshots : state.pins.views).insert(cursor_.position);
  if (const auto* row = state.rows.find_version(kStoreIdKey, cursor_.position)) {
    static_cast<void>(decode_value(row->second.value, store_id_));
  }
}

PinnedView::~PinnedView() { state_.unpin_position(cursor_.position, is_snapshot_); }

bool PinnedView::visit_row_versions(MetadataKey& key, RowVersionVisitor visitor) const {
  const std::lock_guard lock{state_.mutex};
  const Rows::Versions& versions = state_.rows.get_versions();
  size_t count = 0;
  for (auto row = versions.upper_bound({key});
       row != versions.end() && (count < kRowsPerLock || row->first.key == key); ++row, ++count) {
    key = row->first.key;
    visitor(*row);
  }
  return count > 0;
}

IoResult<> PinnedView::visit_rows(RowVisitor visitor) const {
  std::vector<std::pair<MetadataKey, std::string>> rows;
  const auto copy_row = [&](const Rows::Entry& row) {
    if (Rows::is_visible(row, cursor_.position) &&
        (!is_snapshot_ || PinnedPositions::is_in_snapshots(row.first.key))) {
      rows.emplace_back(row.first.key, row.second.value);
    }
  };
  for (MetadataKey key; visit_row_versions(key, copy_row); rows.clear()) {
    for (const auto& [row_key, value] : rows) RANGEFS_RETURN_IF_ERROR(visitor(row_key, value));
  }
  return {};
}

std::optional<std::string> PinnedView::find_row(const MetadataKey& key) const {
  const std::lock_guard lock{state_.mutex};
  const auto* row = state_.rows.find_version(key, cursor_.position);
  return row != nullptr ? std::optional{row->second.value} : std::nullopt;
}

StoreResult<FileMetadata> PinnedView::get_metadata(FileId file_id) const {
  const auto row = find_row(make_file_key(file_id));
  FileMetadata file;
  if (!row || !decode_value(*row, file)) return tl::make_unexpected(StoreError::kStale);
  return file;
}

StoreResult<std::vector<StoredEntry>> PinnedView::list_directory(FileId directory_id,
                                                                 uint64_t cookie,
                                                                 size_t max_count) const {
  const auto directory = get_metadata(directory_id);
  RANGEFS_RETURN_IF_ERROR(directory);
  if (directory->type != FileType::kDirectory) {
    return tl::make_unexpected(StoreError::kNotDirectory);
  }
  std::vector<StoredEntry> entries;
  const std::lock_guard lock{state_.mutex};
  const Rows::Versions& versions = state_.rows.get_versions();
  for (auto row = versions.upper_bound({make_file_key(directory_id, cookie)});
       row != versions.end() && make_file_key(directory_id).covers(row->first.key) &&
       entries.size() < max_count;
       ++row) {
    if (EntryRow entry;
        Rows::is_visible(*row, cursor_.position) && decode_value(row->second.value, entry)) {
      entries.push_back({row->first.key.child_id, std::string{entry.name}, entry.file_id});
    }
  }
  return entries;
}

StoreResult<std::string> PinnedView::read_symlink(FileId file_id) const {
  RANGEFS_RETURN_IF_ERROR(get_metadata(file_id));
  auto target = find_row(make_file_key(file_id, kSymlinkChildId));
  if (!target) return tl::make_unexpected(StoreError::kInvalid);
  return std::move(*target);
}

IoResult<uint64_t> PinnedView::get_file_size(FileId file_id) const {
  const auto file = get_metadata(file_id);
  if (file) return file->type == FileType::kRegular ? file->size : 0;
  return make_io_error(IoErrorKind::kInvalid, "file {} does not exist at position {}", file_id,
                       cursor_.position);
}

IoResult<> PinnedView::read_file_blocking(FileId file_id, uint64_t offset,
                                          std::span<char> output) const {
  const auto size = get_file_size(file_id);
  RANGEFS_RETURN_IF_ERROR(size);
  if (offset > *size || output.size() > *size - offset) {
    return make_io_error(IoErrorKind::kInvalid, "file {} has no {} bytes at offset {}", file_id,
                         output.size(), offset);
  }
  return repairer_.read_range(file_id, cursor_.position, offset, output);
}

IoResult<DataExtent> PinnedView::find_data_extent(FileId file_id, uint64_t offset) const {
  const auto size = get_file_size(file_id);
  RANGEFS_RETURN_IF_ERROR(size);
  BlockRange blocks;
  RANGEFS_RETURN_IF_ERROR(
      state_.read_version(file_id, cursor_.position, ReadMode::kBlocking, [&](FileReader& reader) {
        blocks = reader.find_data_blocks({offset / kBlockSize, count_blocks(*size)},
                                         kMaxExtentBlockCount);
        return IoResult<>{};
      }));
  return blocks.clip_extent(offset, *size);
}

IoResult<std::vector<DataExtent>> PinnedView::list_changed_ranges(
    FileId file_id, LogPosition since_position) const {
  const auto size = get_file_size(file_id);
  RANGEFS_RETURN_IF_ERROR(size);
  if (!has_ancestor(since_position)) return std::vector<DataExtent>(*size > 0, {0, *size});
  std::vector<BlockRange> ranges;
  RANGEFS_RETURN_IF_ERROR(
      state_.read_version(file_id, cursor_.position, ReadMode::kBlocking, [&](FileReader& reader) {
        reader.list_changed_blocks({0, count_blocks(*size)}, since_position, SIZE_MAX, ranges);
        return IoResult<>{};
      }));
  std::vector<DataExtent> extents;
  extents.reserve(ranges.size());
  for (const BlockRange range : ranges) extents.push_back(range.clip_extent(0, *size));
  return extents;
}

}  // namespace rangefs

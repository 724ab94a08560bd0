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
  if (!is_snapshot_) state.counters.may_have_view_blocks = true;
  if (const auto* row = state.rows.find_version(kStoreIdKey, cursor_.position)) {
    static_cast<void>(decode_value(row->second.value, store_id_));
  }
}

PinnedView::~PinnedView() { state_.unpin_position(cursor_.position, is_snapshot_); }

std::optional<MetadataKey> PinnedView::find_next_owner(const MetadataKey& key) const {
  std::optional<MetadataKey> owner;
  const Rows::Versions& versions = state_.rows.get_versions();
  if (const auto row = versions.upper_bound({key}); row != versions.end()) {
    owner = MetadataKey{row->first.key.table, row->first.key.id};
  }
  const auto& heads = state_.archive.get_heads().get_versions();
  const auto head =
      heads.lower_bound({key.child_id == UINT64_MAX ? key : MetadataKey{key.table, key.id}, 0});
  if (head != heads.end() && (!owner || head->first.key < *owner)) owner = head->first.key;
  return owner;
}

IoResult<std::vector<RowVersion>> PinnedView::list_row_versions(MetadataKey& key,
                                                                LogPosition min_position,
                                                                bool is_one_id) const {
  std::vector<RowVersion> rows;
  std::unique_lock lock{state_.mutex};
  const Rows::Versions& versions = state_.rows.get_versions();
  while (rows.size() < kRowsPerLock) {
    const auto owner = find_next_owner(key);
    if (!owner || (is_one_id && !owner->covers(key))) break;
    // No file has ID 0.
    const auto history = state_.archive.load_history(
        owner->table == MetadataTable::kFiles ? owner->id : 0, lock, min_position);
    RANGEFS_RETURN_IF_ERROR(history);
    auto archived =
        std::ranges::upper_bound((*history)->rows, VersionKey{key}, {}, &RowVersion::key);
    for (auto resident = versions.upper_bound({key});;) {
      const bool has_resident = resident != versions.end() && (resident->first.key < *owner ||
                                                               owner->covers(resident->first.key));
      const bool has_archived = archived != (*history)->rows.end();
      if (!has_resident && !has_archived) break;
      const bool is_archived = has_archived && (!has_resident || archived->key < resident->first);
      RowVersion row = is_archived ? *archived++ : Rows::copy_entry(*resident++);
      if (rows.size() >= kRowsPerLock && row.key.key != key) return rows;
      key = rows.emplace_back(std::move(row)).key.key;
    }
    key = {owner->table, owner->id, UINT64_MAX};
  }
  return rows;
}

IoResult<> PinnedView::visit_rows(RowVisitor visitor) const {
  for (MetadataKey key;;) {
    const auto rows = list_row_versions(key, cursor_.position);
    RANGEFS_RETURN_IF_ERROR(rows);
    if (rows->empty()) return {};
    for (const RowVersion& row : *rows) {
      if (row.is_visible(cursor_.position) &&
          (!is_snapshot_ || PinnedPositions::is_in_snapshots(row.key.key))) {
        RANGEFS_RETURN_IF_ERROR(visitor(row.key.key, row.value));
      }
    }
  }
}

IoResult<std::optional<std::string>> PinnedView::find_row(const MetadataKey& key) const {
  std::unique_lock lock{state_.mutex};
  if (state_.rows.find_version(key, cursor_.position) == nullptr) {
    const auto history = state_.archive.load_history(key.id, lock, cursor_.position);
    RANGEFS_RETURN_IF_ERROR(history);
    const std::vector<RowVersion>& rows = (*history)->rows;
    const auto row =
        std::ranges::upper_bound(rows, VersionKey{key, cursor_.position}, {}, &RowVersion::key);
    if (row != rows.end() && row->key.key == key && row->is_visible(cursor_.position))
      return row->value;
  }
  const auto* row = state_.rows.find_version(key, cursor_.position);
  return row != nullptr ? std::optional{row->second.value} : std::nullopt;
}

StoreResult<FileMetadata> PinnedView::get_metadata(FileId file_id) const {
  const auto row = find_row(make_file_key(file_id));
  if (!row) return tl::make_unexpected(StoreError::kIo);
  FileMetadata file;
  if (!*row || !decode_value(**row, file)) return tl::make_unexpected(StoreError::kStale);
  return read_extension_row(file_id).map([&](const ExtensionRow& extension) {
    file.acls = extension.acls;
    return file;
  });
}

StoreResult<ExtensionRow> PinnedView::read_extension_row(FileId file_id) const {
  const auto row = find_row(make_file_key(file_id, kExtensionChildId));
  ExtensionRow extension;
  if (!row || (*row && !decode_value(**row, extension)))
    return tl::make_unexpected(StoreError::kIo);
  return extension;
}

StoreResult<ExtendedAttributes> PinnedView::get_extended_attributes(FileId file_id) const {
  return read_extension_row(file_id).map(
      [](const ExtensionRow& row) { return row.extended_attributes; });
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
  for (MetadataKey key = make_file_key(directory_id, std::max(cookie, kExtensionChildId));
       entries.size() < max_count;) {
    const auto rows = list_row_versions(key, cursor_.position, true);
    if (!rows) return tl::make_unexpected(StoreError::kIo);
    if (rows->empty()) break;
    for (const RowVersion& row : *rows) {
      if (EntryRow entry; entries.size() < max_count && row.is_visible(cursor_.position) &&
                          decode_value(row.value, entry)) {
        entries.push_back({row.key.key.child_id, std::string{entry.name}, entry.file_id});
      }
    }
  }
  return entries;
}

StoreResult<std::string> PinnedView::read_symlink(FileId file_id) const {
  RANGEFS_RETURN_IF_ERROR(get_metadata(file_id));
  auto target = find_row(make_file_key(file_id, kSymlinkChildId));
  if (!target) return tl::make_unexpected(StoreError::kIo);
  if (!*target) return tl::make_unexpected(StoreError::kInvalid);
  return std::move(**target);
}

IoResult<uint64_t> PinnedView::get_file_size(FileId file_id) const {
  const auto row = find_row(make_file_key(file_id));
  RANGEFS_RETURN_IF_ERROR(row);
  if (FileMetadata file; *row && decode_value(**row, file)) {
    return file.type == FileType::kRegular ? file.size : 0;
  }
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

uint64_t PinnedView::get_lost_length(FileId file_id, uint64_t offset) const {
  return repairer_.get_lost_length(file_id, cursor_.position, offset,
                                   get_file_size(file_id).value_or(0));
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

#include "storage/apply/history_format.h"

namespace rangefs {
namespace {

/// A kLongMap has a mask for each 64 entries of the previous map, and a kMap one for the first 64.
enum class RecordKind : uint32_t { kRow = 1, kMap = 2, kLongMap = 3 };

constexpr size_t kWordSize = 4;
constexpr size_t kMaskBitCount = 64;

bool has_bit(uint64_t mask, size_t index) {
  return index < kMaskBitCount && (mask >> index & 1) != 0;
}

size_t count_masks(size_t entry_count) {
  return std::max<size_t>((entry_count + kMaskBitCount - 1) / kMaskBitCount, 1);
}

/// Encodes the size, a mask of the words that equal those of `previous`, and the other words.
void encode_difference(std::string_view bytes, std::string& previous, XdrWriter& writer) {
  uint64_t mask = 0;
  const size_t word_count = std::min(bytes.size(), previous.size()) / kWordSize;
  for (size_t index = 0; index < std::min(word_count, kMaskBitCount); ++index) {
    const size_t offset = index * kWordSize;
    if (std::memcmp(&bytes[offset], &previous[offset], kWordSize) == 0)
      mask |= uint64_t{1} << index;
  }
  writer(static_cast<uint32_t>(bytes.size()), mask);
  for (size_t offset = 0; offset < bytes.size(); offset += kWordSize) {
    if (!has_bit(mask, offset / kWordSize)) writer.append_bytes(bytes.substr(offset, kWordSize));
  }
  previous = bytes;
}

void decode_difference(XdrReader& reader, std::string& bytes) {
  uint32_t size = 0;
  uint64_t mask = 0;
  reader(size, mask);
  if (size > reader.get_remaining().size() + kMaskBitCount * kWordSize) return reader.fail();
  bytes.resize(size);
  for (size_t offset = 0; offset < size; offset += kWordSize) {
    if (has_bit(mask, offset / kWordSize)) continue;
    reader.take_bytes(std::min(kWordSize, size - offset)).copy(&bytes[offset], kWordSize);
  }
}

}  // namespace

void HistoryCodec::encode_map(const SharedBlockMap& map, XdrWriter& writer) {
  encode_difference(encode_xdr(map->root_level, map->root, map->legacy_size, map->tracked_position),
                    previous_map_fields_, writer);
  std::vector<BlockEntry> new_entries;
  const std::vector<BlockEntry>& old_entries = previous_map_->recent_entries;
  std::vector<uint64_t> kept_masks(count_masks(old_entries.size()));
  for (const BlockEntry& entry : map->recent_entries) {
    const size_t index = previous_map_->find_recent_entry(entry.index) - old_entries.begin();
    if (index < old_entries.size() && old_entries[index] == entry) {
      kept_masks[index / kMaskBitCount] |= uint64_t{1} << index % kMaskBitCount;
    } else {
      new_entries.push_back(entry);
    }
  }
  for (const uint64_t mask : kept_masks) writer(mask);
  writer(new_entries);
  previous_map_ = map;
}

SharedBlockMap HistoryCodec::decode_map(XdrReader& reader, bool is_long) {
  const auto map = std::make_shared<BlockMap>();
  std::vector<BlockEntry>& entries = map->recent_entries;
  const std::vector<BlockEntry>& old_entries = previous_map_->recent_entries;
  entries.reserve(old_entries.size() + 2);
  decode_difference(reader, previous_map_fields_);
  XdrReader fields{previous_map_fields_};
  std::vector<uint64_t> kept_masks(count_masks(old_entries.size()));
  for (uint64_t& mask : std::span{kept_masks}.first(is_long ? kept_masks.size() : 1)) reader(mask);
  if (!fields(map->root_level, map->root, map->legacy_size, map->tracked_position) ||
      !reader(entries) || !map->is_valid()) {
    reader.fail();
  }
  const auto new_count = std::ssize(entries);
  for (size_t index = 0; index < old_entries.size(); ++index) {
    if (has_bit(kept_masks[index / kMaskBitCount], index % kMaskBitCount))
      entries.push_back(old_entries[index]);
  }
  std::ranges::inplace_merge(entries, entries.begin() + new_count, {}, &BlockEntry::index);
  return previous_map_ = map;
}

void HistoryCodec::encode_versions(const FileHistory& history, XdrWriter& writer) {
  for (const RowVersion& row : history.rows) {
    writer(RecordKind::kRow, row.start_position, row.key.end_position, row.key.key.child_id);
    encode_difference(row.value, previous_row_, writer);
  }
  for (const MapVersion& map : history.maps) {
    const bool is_long = previous_map_->recent_entries.size() > kMaskBitCount;
    writer(is_long ? RecordKind::kLongMap : RecordKind::kMap, map.start_position,
           map.key.end_position);
    encode_map(map.value, writer);
  }
}

bool HistoryCodec::decode_versions(FileId file_id, std::string_view bytes, FileHistory& history) {
  XdrReader reader{bytes};
  while (!reader.get_remaining().empty()) {
    RecordKind kind{};
    LogPosition start_position = 0;
    VersionKey key{make_file_key(file_id)};
    reader(kind, start_position, key.end_position);
    if (kind == RecordKind::kMap || kind == RecordKind::kLongMap) {
      history.maps.push_back(
          {key, start_position, decode_map(reader, kind == RecordKind::kLongMap)});
    } else if (kind == RecordKind::kRow) {
      reader(key.key.child_id);
      decode_difference(reader, previous_row_);
      history.rows.push_back({key, start_position, previous_row_});
    } else {
      reader.fail();
    }
  }
  return reader.is_valid();
}

}  // namespace rangefs

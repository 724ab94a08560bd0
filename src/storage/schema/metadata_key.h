#pragma once

#include <compare>
#include <cstdint>

namespace rangefs {

/// The tables that the store interprets itself. Each row type of schema/tables.h defines another
/// value. A number is never reused.
enum class MetadataTable : uint32_t {
  kControl = 1,  ///< Only in format version 1.
  kSettings = 2,
  kFiles = 3,
  kLegacyRecords = 4,  ///< Up to format version 4. See migration/legacy_records.h.
  kSnapshots = 16,
  kCallRecords = 17,
};

/// Names a metadata row. A row with `child_id` 0 owns the other rows of its `table` and `id`.
struct MetadataKey {
  MetadataTable table = MetadataTable::kControl;
  uint64_t id = 0;
  uint64_t child_id = 0;

  auto operator<=>(const MetadataKey&) const = default;
  /// Whether erasing this key erases `other`.
  [[nodiscard]] bool covers(const MetadataKey& other) const {
    return table == other.table && id == other.id && (child_id == 0 || child_id == other.child_id);
  }
};

/// A MetadataKey within the table of a row type.
struct RowKey {
  uint64_t id = 0;
  uint64_t child_id = 0;

  auto operator<=>(const RowKey&) const = default;
};

template <typename Row>
struct KeyedRow {
  RowKey key;
  Row row;
};

/// A row type with a nonzero `child_id`. It exists only while the `Parent` row of its `id` does.
template <typename Row>
concept ChildRow = requires {
  typename Row::Parent;
};

template <typename Row>
constexpr MetadataKey make_row_key(RowKey key) {
  return {Row::kTable, key.id, key.child_id};
}

}  // namespace rangefs

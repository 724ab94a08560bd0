#include "storage/schema/table_registry.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

struct RowType {
  MetadataTable table;
  bool is_child;
  bool (*is_valid)(std::string_view value);
};

template <typename Row>
bool is_valid_row(std::string_view value) {
  Row row;
  return decode_value(value, row);
}

template <typename... Rows>
constexpr auto list_row_types(std::type_identity<std::tuple<Rows...>>) {
  return std::array{RowType{Rows::kTable, ChildRow<Rows>, &is_valid_row<Rows>}...};
}

constexpr auto kRowTypes = list_row_types(std::type_identity<RecordRows>{});

constexpr const RowType* find_row_type(MetadataTable table, bool is_child) {
  for (const RowType& type : kRowTypes) {
    if (type.table == table && type.is_child == is_child) return &type;
  }
  return nullptr;
}

static_assert(std::ranges::all_of(kRowTypes,
                                  [](const RowType& type) {
                                    return type.table > MetadataTable::kSnapshots &&
                                           find_row_type(type.table, type.is_child) == &type;
                                  }),
              "each row type needs its own kTable above kSnapshots");

}  // namespace

bool is_record_table(MetadataTable table) {
  return table == MetadataTable::kLegacyRecords || find_row_type(table, false) != nullptr;
}

IoResult<> check_table_is_known(MetadataTable table) {
  if (table == MetadataTable::kFiles || table == MetadataTable::kSettings ||
      table == MetadataTable::kSnapshots || is_record_table(table)) {
    return {};
  }
  return make_io_error(IoErrorKind::kInvalid,
                       "a later release has added table={}, which this one does not know; upgrade "
                       "rangefs",
                       static_cast<uint32_t>(table));
}

bool is_valid_record(const MetadataKey& key, std::string_view value) {
  if (key.table == MetadataTable::kLegacyRecords) return true;
  const RowType* type = find_row_type(key.table, key.child_id != 0);
  return type != nullptr && type->is_valid(value);
}

}  // namespace rangefs

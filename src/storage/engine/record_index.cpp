#include "storage/engine/record_index.h"

#include "base/prefetch.h"
#include "storage/schema/table_registry.h"

namespace rangefs {

bool RecordIndex::apply_operation(const Operation& operation) {
  const MetadataKey& key = operation.key;
  const bool is_put = operation.kind == OperationKind::kPutRow;
  if (is_put && !is_valid_record(key, operation.bytes)) return false;
  const std::lock_guard lock{prefetch_mutex_};
  Table& table = tables_[key.table];
  if (key.child_id == 0) {
    if (is_put) {
      table[key.id].value = operation.bytes;
    } else {
      table.erase(key.id);
    }
    return true;
  }
  const auto parent = table.find(key.id);
  if (parent == table.end()) return false;
  if (is_put) {
    parent->second.children[key.child_id] = operation.bytes;
  } else {
    parent->second.children.erase(key.child_id);
  }
  return true;
}

void RecordIndex::prefetch_row(const MetadataKey& key) const {
  const std::unique_lock lock{prefetch_mutex_, std::try_to_lock};
  if (!lock) return;
  const Table& table = get_table(key.table);
  const auto record = table.find(key.id);
  if (record == table.end()) return;
  const std::string* value = &record->second.value;
  if (const auto& children = record->second.children; key.child_id != 0 && !children.empty()) {
    const auto child = children.lower_bound(key.child_id);
    value = child != children.end() ? &child->second : &children.rbegin()->second;
  }
  prefetch_object(*value);
  prefetch_line(reinterpret_cast<const std::byte*>(value->data()));
}

const RecordIndex::Table& RecordIndex::get_table(MetadataTable table) const {
  static const Table kEmptyTable;
  const auto entry = tables_.find(table);
  return entry != tables_.end() ? entry->second : kEmptyTable;
}

const std::string* RecordIndex::find_value(const MetadataKey& key) const {
  const Table& table = get_table(key.table);
  const auto record = table.find(key.id);
  if (record == table.end()) return nullptr;
  if (key.child_id == 0) return &record->second.value;
  const auto child = record->second.children.find(key.child_id);
  return child != record->second.children.end() ? &child->second : nullptr;
}

EncodedRows RecordIndex::list_rows(MetadataTable table, bool are_children) const {
  std::vector<std::pair<uint64_t, const Record*>> records;
  size_t row_count = 0;
  for (const auto& [id, record] : get_table(table)) {
    records.emplace_back(id, &record);
    row_count += are_children ? record.children.size() : 1;
  }
  std::ranges::sort(records);
  EncodedRows rows;
  rows.reserve(row_count);
  for (const auto& [id, record] : records) {
    if (!are_children) {
      rows.emplace_back(RowKey{id}, record->value);
      continue;
    }
    for (const auto& [child_id, value] : record->children) {
      rows.emplace_back(RowKey{id, child_id}, value);
    }
  }
  for (const auto& [record_id, record] : get_table(MetadataTable::kLegacyRecords)) {
    visit_converted_rows(record_id, [&](const MetadataKey& key, std::string_view value) {
      if (key.table == table && (key.child_id != 0) == are_children) {
        rows.emplace_back(RowKey{key.id, key.child_id}, value);
      }
    });
  }
  if (rows.size() == row_count) return rows;
  // A conversion that a crash interrupted has put some of these rows already.
  std::ranges::stable_sort(rows, {}, &EncodedRows::value_type::first);
  const auto has_same_key = [](const auto& left, const auto& right) {
    return left.first == right.first;
  };
  rows.erase(std::unique(rows.begin(), rows.end(), has_same_key), rows.end());
  return rows;
}

void RecordIndex::visit_converted_rows(uint64_t record_id, ConvertedRowVisitor visitor) const {
  const Record& record = get_table(MetadataTable::kLegacyRecords).at(record_id);
  std::vector<uint64_t> child_ids;
  child_ids.reserve(record.children.size());
  for (const auto& [child_id, value] : record.children) child_ids.push_back(child_id);
  convert_legacy_record(record_id, record.value, child_ids, visitor);
}

}  // namespace rangefs

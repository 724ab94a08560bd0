#include "storage/engine/store_state.h"

#include "storage/schema/table_registry.h"

namespace rangefs {
namespace {

bool apply_setting(StoreState& state, const Operation& operation, LogPosition position) {
  if (operation.kind != OperationKind::kPutRow) {
    const uint64_t epoch = operation.key.child_id;
    return operation.key == make_epoch_key(epoch) && state.epoch_ids.erase(epoch) > 0;
  }
  if (const auto id = decode_epoch_row(operation.key, operation.bytes)) {
    state.epoch_ids[id->epoch] = *id;
    state.epoch_id_position = position;
    return true;
  }
  if (operation.key == kStoreIdKey) return decode_value(operation.bytes, state.store_id);
  if (operation.key == kNextFileIdKey) return decode_value(operation.bytes, state.next_file_id);
  return operation.key == kLeaseSecondsKey && decode_value(operation.bytes, state.lease_seconds);
}

bool apply_snapshot_row(StoreState& state, const Operation& operation) {
  const LogPosition position = operation.key.id;
  ++state.snapshot_change_count;
  state.snapshots.erase(position);
  state.snapshot_end_file_ids.erase(position);
  if (operation.kind != OperationKind::kPutRow) return true;
  SnapshotRow row;
  if (!decode_value(operation.bytes, row)) return false;
  state.snapshots[position] = {position, std::string{row.name}, row.create_time};
  state.snapshot_end_file_ids[position] = state.next_file_id;
  return true;
}

}  // namespace

const NamedSnapshot* StoreState::find_snapshot(std::string_view name) const {
  for (const auto& [position, snapshot] : snapshots) {
    if (snapshot.name == name) return &snapshot;
  }
  return nullptr;
}

IoResult<> StoreState::apply_operation(const Operation& operation, LogPosition position) {
  const MetadataKey& key = operation.key;
  if ((key.table == MetadataTable::kFiles && files.apply_operation(operation, position)) ||
      (is_record_table(key.table) && records.apply_operation(operation)) ||
      (key.table == MetadataTable::kSnapshots && apply_snapshot_row(*this, operation)) ||
      (key.table == MetadataTable::kSettings && apply_setting(*this, operation, position))) {
    if (key.table == UncountedFilesRow::kTable) {
      uncounted_files = XdrReader{operation.bytes}.read_value<UncountedFilesRow>();
    }
    quotas.apply_operation(operation);
    return {};
  }
  return make_io_error(IoErrorKind::kCorrupt,
                       "metadata row (table={}, id={}, child_id={}) is corrupt",
                       static_cast<uint32_t>(key.table), key.id, key.child_id);
}

}  // namespace rangefs

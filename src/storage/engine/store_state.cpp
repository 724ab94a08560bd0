#include "storage/engine/store_state.h"

namespace rangefs {
namespace {

bool apply_setting(StoreState& state, const Operation& operation) {
  if (operation.kind != OperationKind::kPutRow) return false;
  if (operation.key == kStoreIdKey) return decode_value(operation.bytes, state.store_id);
  if (operation.key == kNextFileIdKey) return decode_value(operation.bytes, state.next_file_id);
  return operation.key == kLeaseSecondsKey && decode_value(operation.bytes, state.lease_seconds);
}

bool apply_client_row(StoreState& state, const Operation& operation) {
  const MetadataKey& key = operation.key;
  const bool is_put = operation.kind == OperationKind::kPutRow;
  if (key.child_id == 0) {
    if (is_put) {
      state.clients[key.id].identity = operation.bytes;
    } else {
      state.clients.erase(key.id);
    }
    return true;
  }
  const auto client = state.clients.find(key.id);
  if (client == state.clients.end()) return false;
  if (is_put) {
    client->second.file_ids.insert(key.child_id - 1);
  } else {
    client->second.file_ids.erase(key.child_id - 1);
  }
  return true;
}

bool apply_snapshot_row(StoreState& state, const Operation& operation) {
  const LogPosition position = operation.key.id;
  state.snapshots.erase(position);
  if (operation.kind != OperationKind::kPutRow) return true;
  SnapshotRow row;
  if (!decode_value(operation.bytes, row)) return false;
  state.snapshots[position] = {position, std::string{row.name}, row.create_time};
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
      (key.table == MetadataTable::kClients && apply_client_row(*this, operation)) ||
      (key.table == MetadataTable::kSnapshots && apply_snapshot_row(*this, operation)) ||
      (key.table == MetadataTable::kSettings && apply_setting(*this, operation))) {
    return {};
  }
  return make_io_error(IoErrorKind::kCorrupt,
                       "metadata row (table={}, id={}, child_id={}) is corrupt",
                       static_cast<int>(key.table), key.id, key.child_id);
}

}  // namespace rangefs

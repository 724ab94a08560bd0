#include "state/linux_compat/stored_changes.h"

#include "state/linux_compat/lock_users.h"
#include "state/session/client_record.h"

namespace rangefs {

void store_change(ServerState& server, Client& client, uint64_t key, PendingChange& change) {
  if (client.is_revoked) return;
  if (!change.is_stored && ((change.awaited_retry_count == 0 && !change.is_superseded) ||
                            !may_rely_on_locks(server, client))) {
    return;
  }
  create_client_record(server, client);  // A RENAME needs no open file.
  const WrittenBytes bytes = change.written_bytes.value_or(WrittenBytes{});
  const PendingChangeRow row{
      .retry_count = change.awaited_retry_count + change.executing_count,
      .refused_retry_count = change.refused_retry_count + change.unacknowledged_refusal_count,
      .is_superseded = change.is_superseded,
      .written_file_id = bytes.file_id,
      .first_offset = bytes.range.first,
      .last_offset = bytes.range.last};
  RecoveryStore& store = server.store;
  const RowKey row_key{client.record_id, key};
  const auto stored_row = store.find_row<PendingChangeRow>(row_key);
  change.is_stored = row.retry_count > 0 || row.refused_retry_count > 0;
  if (!change.is_stored) {
    if (stored_row) server.raise_barrier(store.erase_row<PendingChangeRow>(row_key));
  } else if (stored_row != row) {
    if (!store.find_row<ChangingClientRow>({client.record_id})) {
      store.put_row({client.record_id}, ChangingClientRow{client.verifier});
    }
    server.raise_barrier(store.put_row(row_key, row));
  }
}

std::map<uint64_t, PendingChangeRow> load_stored_changes(ServerState& server,
                                                         const Client& client) {
  const auto parent = server.store.find_row<ChangingClientRow>({client.record_id});
  if (!parent) return {};
  if (parent->verifier != client.verifier) {
    server.store.erase_row<ChangingClientRow>({client.record_id});
    return {};
  }
  std::map<uint64_t, PendingChangeRow> rows;
  for (const auto& [key, row] : server.store.list_rows<PendingChangeRow>()) {
    if (key.id == client.record_id) rows.emplace(key.child_id, row);
  }
  return rows;
}

void erase_orphaned_changes(ServerState& server) {
  for (const auto& [key, row] : server.store.list_rows<ChangingClientRow>()) {
    if (!server.store.find_row<ClientRow>(key)) server.store.erase_row<ChangingClientRow>(key);
  }
}

}  // namespace rangefs

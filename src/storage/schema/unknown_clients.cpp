#include "storage/schema/unknown_clients.h"

#include "storage/schema/tables.h"

namespace rangefs {

void record_unknown_clients(RecoveryStore& store) {
  // Every server stores its lease period before its first reply.
  if (store.get_lease_seconds() == 0) return;
  store.convert_legacy_records();
  uint64_t record_id = 1;
  for (const auto& [key, client] : store.list_rows<ClientRow>()) {
    if (client.state == ClientRow::State::kUnknownClients) return;
    record_id = key.id + 1;
  }
  store.put_row({record_id}, ClientRow{.state = ClientRow::State::kUnknownClients});
}

void fence_recorded_clients(RecoveryStore& store) {
  store.convert_legacy_records();
  for (auto& [key, client] : store.list_rows<ClientRow>()) {
    if (client.state != ClientRow::State::kMayReclaim) continue;
    client.state = ClientRow::State::kFenced;
    store.put_row(key, client);
  }
}

}  // namespace rangefs

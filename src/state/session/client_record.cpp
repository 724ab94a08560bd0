#include "state/session/client_record.h"

namespace rangefs {
namespace {

LogPosition put_identity(ServerState& server, const Client& client) {
  const bool may_reclaim = !client.is_fenced && client.unconfirmed_revocations.empty();
  return server.store.put_row(
      {client.record_id},
      ClientRow{.state = may_reclaim ? ClientRow::State::kMayReclaim : ClientRow::State::kFenced,
                .owner = client.name.owner,
                .uid = client.principal.uid,
                .peer_identity = client.principal.peer_identity,
                .host = client.name.host,
                .address = client.name.address,
                .verifier = client.get_identifying_verifier()});
}

/// The access that the client had on the file before the restart, or null.
uint32_t* find_recovered_access(Client& client, FileId file_id) {
  if (!client.recovery) return nullptr;
  const auto entry = client.recovery->files.find(file_id);
  return entry == client.recovery->files.end() ? nullptr : &entry->second;
}

}  // namespace

void record_fence_state(ServerState& server, const Client& client) {
  if (client.record_id == 0 || client.is_revoked || client.is_dormant) return;
  server.raise_barrier(put_identity(server, client));
}

LogPosition create_client_record(ServerState& server, Client& client) {
  if (client.record_id != 0) return 0;
  client.record_id = server.next_record_id++;
  return put_identity(server, client);
}

LogPosition record_client_file(ServerState& server, Client& client, FileId file_id,
                               uint32_t access) {
  uint32_t* recovered_access = find_recovered_access(client, file_id);
  uint32_t& recorded_access = client.files[file_id];
  if (recovered_access != nullptr) recorded_access |= *recovered_access;
  const uint32_t previous_access = std::exchange(recorded_access, recorded_access | access);
  if (recorded_access == previous_access) return 0;
  if (recovered_access != nullptr) *recovered_access = recorded_access;
  create_client_record(server, client);
  return server.store.put_row({client.record_id, file_id}, ClientFileRow{recorded_access});
}

LogPosition erase_client_file(ServerState& server, Client& client, FileId file_id) {
  client.files.erase(file_id);
  if (client.is_revoked || find_recovered_access(client, file_id) != nullptr ||
      client.kernel.resend_file_ids.contains(file_id)) {
    return 0;
  }
  return server.store.erase_row<ClientFileRow>({client.record_id, file_id});
}

LogPosition erase_client_record(ServerState& server, uint64_t record_id) {
  const LogPosition position = server.store.erase_row<ClientRow>({record_id});
  if (server.store.find_row<ChangingClientRow>({record_id})) {
    server.store.erase_row<ChangingClientRow>({record_id});
  }
  return position;
}

LogPosition restore_client_record(ServerState& server, Client& client) {
  LogPosition position = put_identity(server, client);
  for (const auto& [file_id, access] : client.files) {
    position = server.store.put_row({client.record_id, file_id}, ClientFileRow{access});
  }
  return position;
}

std::vector<FileId> list_file_ids(const FileAccessMap& files) {
  std::vector<FileId> file_ids;
  file_ids.reserve(files.size());
  for (const auto& [file_id, access] : files) file_ids.push_back(file_id);
  return file_ids;
}

}  // namespace rangefs

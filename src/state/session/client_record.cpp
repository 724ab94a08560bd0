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

/// The client's record of the file from before the restart, or null.
FileRecord* find_recovered_record(const Client& client, FileId file_id) {
  if (!client.recovery) return nullptr;
  const auto entry = client.recovery->files.find(file_id);
  return entry == client.recovery->files.end() ? nullptr : &entry->second;
}

template <typename Row>
void erase_row_if_present(ServerState& server, uint64_t record_id) {
  if (server.store.find_row<Row>({record_id})) server.store.erase_row<Row>({record_id});
}

}  // namespace

LogPosition put_file_record(ServerState& server, uint64_t record_id, FileId file_id,
                            const FileRecord& record, bool starts_sync) {
  ClientFileRow row{.access = record.access};
  if (const ReclaimBounds& bounds = record.bounds; bounds != ReclaimBounds{}) {
    row.bounds = {bounds.is_delegated, bounds.caches_size, bounds.caches_pages, {}};
    for (const LockRange extent : bounds.extents) {
      row.bounds->extents.push_back({extent.first, extent.last});
    }
  }
  return server.store.put_row({record_id, file_id}, row, starts_sync);
}

FileRecord decode_file_record(const ClientFileRow& row) {
  if (!row.bounds) return {.access = row.access};
  const auto& [is_delegated, caches_size, caches_pages, extents] = *row.bounds;
  FileRecord record{row.access, {{}, is_delegated, caches_size, caches_pages}};
  for (const auto& [first, last] : extents) record.bounds.extents.push_back({first, last});
  return record;
}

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
  FileRecord* recovered = find_recovered_record(client, file_id);
  FileRecord& record =
      client.files.try_emplace(file_id, recovered != nullptr ? *recovered : FileRecord{})
          .first->second;
  if ((access & ~record.access) == 0) return 0;
  record.access |= access;
  if (recovered != nullptr) recovered->access = record.access;
  create_client_record(server, client);
  // The OPEN may first wait for a recall, during which the row becomes durable.
  return put_file_record(server, client.record_id, file_id, record, /*starts_sync=*/true);
}

LogPosition record_file_bounds(ServerState& server, Client& client, FileId file_id,
                               const ReclaimBounds& bounds, bool starts_sync) {
  FileRecord& record = client.files.at(file_id);
  record.bounds = bounds;
  if (client.is_revoked) return 0;
  return put_file_record(server, client.record_id, file_id, record, starts_sync);
}

bool is_reclaiming_file(const Client& client, FileId file_id) {
  return find_recovered_record(client, file_id) != nullptr;
}

LogPosition erase_client_file(ServerState& server, Client& client, FileId file_id) {
  client.files.erase(file_id);
  if (client.is_revoked || is_reclaiming_file(client, file_id) ||
      client.kernel.resend_file_ids.contains(file_id)) {
    return 0;
  }
  return server.store.erase_row<ClientFileRow>({client.record_id, file_id});
}

LogPosition erase_client_record(ServerState& server, uint64_t record_id) {
  const LogPosition position = server.store.erase_row<ClientRow>({record_id});
  erase_row_if_present<ChangingClientRow>(server, record_id);
  erase_row_if_present<VisitorRow>(server, record_id);
  erase_row_if_present<WitnessRow>(server, record_id);
  return position;
}

LogPosition restore_client_record(ServerState& server, Client& client) {
  LogPosition position = put_identity(server, client);
  for (const auto& [file_id, record] : client.files) {
    position = put_file_record(server, client.record_id, file_id, record);
  }
  return position;
}

std::vector<FileId> list_file_ids(const FileRecordMap& files) {
  std::vector<FileId> file_ids;
  file_ids.reserve(files.size());
  for (const auto& [file_id, record] : files) file_ids.push_back(file_id);
  return file_ids;
}

}  // namespace rangefs

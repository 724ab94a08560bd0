#include "state/recovery/witness_recovery.h"

#include "state/model/host_witness.h"
#include "state/recovery/file_grace.h"
#include "state/session/client_record.h"
#include "state/session/witness_records.h"

namespace rangefs {
namespace {

/// Lists the rows whose key is a ClientRow's, and erases the others.
template <typename Row>
std::map<uint64_t, Row> load_client_rows(ServerState& server) {
  std::map<uint64_t, Row> rows;
  for (auto& [key, row] : load_record_rows<Row>(server)) {
    if (server.store.find_row<ClientRow>(key)) {
      rows.emplace_hint(rows.end(), key.id, std::move(row));
    } else {
      server.store.erase_row<Row>(key);
    }
  }
  return rows;
}

void reserve_file(ServerState& server, FileId file_id) {
  add_grace_reference(server, *server.files.lock_file(file_id));
  const std::scoped_lock lock{server.file_reservations.mutex};
  server.file_reservations.file_ids.push_back(file_id);
}

/// Returns whether the entry is new, and so needs a grace reference.
bool add_visitor_entry(ServerState& server, Recovery& recovery, FileId file_id, uint32_t access) {
  const FileRecord record{.access = access};
  if (recovery.visiting_users.empty() || !recovery.files.emplace(file_id, record).second) {
    return false;
  }
  put_file_record(server, recovery.record_id, file_id, record);
  return true;
}

/// Returns false if the visitor is resolved, or has the entry.
bool add_reported_entry(ServerState& server, const nfs::WitnessedEntry& entry) {
  const std::scoped_lock registry_lock{server.registry_mutex};
  for (const auto& [key, recovery] : server.absent_clients) {
    if (recovery->record_id == entry.record_id) {
      return add_visitor_entry(server, *recovery, entry.file_id, entry.access);
    }
  }
  for (const auto& [client_id, client] : server.clients) {
    const std::scoped_lock lock{client->mutex};
    if (client->recovery && client->record_id == entry.record_id && !client->is_revoked) {
      return add_visitor_entry(server, *client->recovery, entry.file_id, entry.access);
    }
  }
  return false;
}

bool is_in_log(const ServerState& server, const nfs::ReportedEntry& reported) {
  const EpochId epoch_id{reported.epoch.number, reported.epoch.random_value};
  return server.store.find_ancestry({epoch_id, reported.entry.position}) == Ancestry::kAncestor;
}

/// Only a file that `witness` still keeps in grace can have been granted to nobody else.
bool keeps_in_grace(Client& witness, FileId file_id) {
  const std::scoped_lock lock{witness.mutex};
  if (!witness.recovery || !witness.recovery->owes_report) return false;
  const auto entry = witness.recovery->files.find(file_id);
  return entry != witness.recovery->files.end() && entry->second.bounds.is_unbounded();
}

void restore_reported_entry(Compound& compound, const nfs::WitnessedEntry& entry) {
  ServerState& server = compound.get_server();
  // First, because the visitor releases it as soon as its record has the entry.
  add_grace_reference(server, *server.files.lock_file(entry.file_id));
  if (add_reported_entry(server, entry)) {
    compound.add_statistic(&ServerStatistics::witnessed_entries_restored);
  } else {
    release_grace_reference(*compound.context, *server.files.lock_file(entry.file_id));
  }
}

void restore_host_entries(ServerState& server, HostWitness& witness) {
  const HostWitness::Memory memory = witness.begin_recovery();
  for (const nfs::ReportedEntry& slot : memory.slots) {
    if (slot.entry.position == 0 || is_in_log(server, slot)) continue;
    if (!add_reported_entry(server, slot.entry)) continue;
    add_grace_reference(server, *server.files.lock_file(slot.entry.file_id));
    server.statistics.add(&ServerStatistics::witnessed_entries_restored);
  }
  if (memory.is_incomplete) {
    for (const auto& [key, recovery] : server.absent_clients) {
      store_file_reservations(server, *recovery);
    }
  }
  server.store.call_when_durable(server.store.get_last_position(),
                                 [&witness] { witness.clear_entries(); });
}

}  // namespace

std::map<uint64_t, std::vector<Credentials>> load_visitor_records(ServerState& server) {
  std::map<uint64_t, std::vector<Credentials>> visitors;
  for (const auto& [record_id, row] : load_client_rows<VisitorRow>(server)) {
    for (const auto& [uid, gid, groups] : row.users) {
      visitors[record_id].push_back({uid, gid, {groups.begin(), groups.end()}});
    }
  }
  return visitors;
}

void load_witness_records(ServerState& server) {
  size_t& visitor_count = server.file_reservations.unresolved_visitor_count;
  visitor_count = std::ranges::count_if(server.absent_clients, [](const auto& entry) {
    return !entry.second->visiting_users.empty();
  });
  const std::map<uint64_t, WitnessRow> witnesses = load_client_rows<WitnessRow>(server);
  for (const auto& [key, recovery] : server.absent_clients) {
    const auto witness = witnesses.find(recovery->record_id);
    if (witness == witnesses.end()) continue;
    recovery->witness_verifier = witness->second.verifier;
    recovery->owes_report = visitor_count > 0;
  }
  if (HostWitness* witness = server.options.host_witness) restore_host_entries(server, *witness);
  for (const auto& [key, row] : server.store.list_rows<ReservedFileRow>()) {
    if (visitor_count > 0) {
      reserve_file(server, key.id);
    } else {
      server.store.erase_row<ReservedFileRow>(key);
    }
  }
}

Status restore_witnessed_entries(Compound& compound, std::span<const nfs::ReportedEntry> entries) {
  if (entries.size() > nfs::kMaxWitnessedEntryCount) return Status::kInval;
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  for (const nfs::ReportedEntry& reported : entries) {
    const nfs::WitnessedEntry& entry = reported.entry;
    if (entry.access == 0 || entry.access > nfs::kShareBoth) return Status::kInval;
    if (is_in_log(server, reported)) continue;
    if (keeps_in_grace(client, entry.file_id)) restore_reported_entry(compound, entry);
    // The witness forgets the entry at this reply, even if an earlier report or the visitor's
    // reclaim added it.
    compound.require_durable(server.store.get_last_position());
  }
  const std::scoped_lock lock{client.mutex};
  // Another instance of the client has none of the entries.
  if (client.recovery && client.recovery->witness_verifier == client.verifier &&
      !client.is_revoked) {
    client.recovery->owes_report = false;
    if (client.has_feature(nfs::kFeatureWitness)) client.witness_position = 0;
  }
  return Status::kOk;
}

void admit_unreported_entry(Compound& compound, FileState& file, uint32_t access) {
  if (!is_blocked_by_grace(file, {GraceUse::Kind::kOpen})) return;
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  const std::scoped_lock lock{client.mutex};
  if (client.is_reclaim_complete || client.is_revoked || !client.recovery ||
      client.recovery->visiting_users.empty()) {
    return;
  }
  // The grace period has kept the permissions as they were at the open.
  const auto metadata = server.store.get_metadata(file.id);
  const auto may_open = [&](const Credentials& user) {
    return check_open_permissions(user, *metadata, access) == Status::kOk;
  };
  if (metadata && std::ranges::any_of(client.recovery->visiting_users, may_open) &&
      add_visitor_entry(server, *client.recovery, file.id, access)) {
    add_grace_reference(server, file);
    compound.require_durable(server.store.get_last_position());
    compound.add_statistic(&ServerStatistics::witnessed_entries_restored);
  }
}

void reserve_unreported_files(ServerState& server, const Recovery& recovery, Client* client) {
  if (client != nullptr) store_file_reservations(server, recovery);
  for (const FileId file_id : list_unreported_file_ids(recovery)) reserve_file(server, file_id);
}

void resolve_witness_records(EventContext& context, const Recovery& recovery, Client* client) {
  ServerState& server = context.server;
  const bool is_visitor = !recovery.visiting_users.empty();
  if (client != nullptr) {
    const std::scoped_lock lock{client->mutex};
    if (is_visitor && client->visitor_record.users.empty()) {
      server.store.erase_row<VisitorRow>({recovery.record_id});
    }
    if (recovery.witness_verifier && !client->witness_position) {
      server.store.erase_row<WitnessRow>({recovery.record_id});
    }
    if (client->delegation_count > 0) record_witness(server, *client);
  }
  FileReservations& reservations = server.file_reservations;
  std::unique_lock lock{reservations.mutex};
  if (is_visitor) --reservations.unresolved_visitor_count;
  if (reservations.unresolved_visitor_count > 0) return;
  const std::vector<FileId> file_ids = std::exchange(reservations.file_ids, {});
  lock.unlock();
  for (const FileId file_id : file_ids) {
    server.store.erase_row<ReservedFileRow>({file_id});
    release_grace_reference(context, *server.files.lock_file(file_id));
  }
}

}  // namespace rangefs

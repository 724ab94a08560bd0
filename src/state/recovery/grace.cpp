#include "state/recovery/grace.h"

#include "state/linux_compat/stale_page_guard.h"
#include "state/model/file_waits.h"
#include "state/session/leases.h"
#include "state/session/sessions.h"

namespace rangefs {
namespace {

/// A returning client that is still reclaiming after this many grace periods is fenced.
constexpr int kMaxGracePeriodCount = 2;

/// The `identity` of a ClientRecord. Part of the on-disk format.
struct StoredIdentity {
  static constexpr uint32_t kVersion = 1;

  uint32_t version = kVersion;
  std::string owner;
  Principal principal;
  std::string host;
  std::string address;
};

void expire_absent_clients(EventContext& context) {
  ServerState& server = context.server;
  std::unique_lock lock{server.registry_mutex};
  const auto absent_clients = std::exchange(server.absent_clients, {});
  // Erased under the mutex, so that a client returning now writes its new record after this.
  for (const auto& [key, recovery] : absent_clients) {
    server.raise_barrier(server.store.erase_client_record(recovery->record_id));
  }
  lock.unlock();
  for (const auto& [key, recovery] : absent_clients) {
    resolve_recovery(context, *recovery, nullptr);
    server.statistics.add(&ServerStatistics::revocations);
    server.observer.record_revocation(
        {.client = recovery->name,
         .reason = RevocationReason::kMissedGrace,
         .file_ids = {recovery->file_ids.begin(), recovery->file_ids.end()}});
  }
}

void fence_if_reclaiming(EventContext& context, const std::shared_ptr<Client>& client) {
  if (!client->is_reclaim_complete) fence_client(context.server, client);
}

bool is_recovering_file(const Client& client, FileId file_id) {
  return client.recovery && client.recovery->file_ids.contains(file_id);
}

/// Loads the records of the stale page guards, and erases the records that serve no purpose.
void load_guards(ServerState& server, const RecoveryRecords& records) {
  std::map<uint64_t, const Recovery*> recoveries;
  for (const auto& [key, recovery] : server.absent_clients) {
    recoveries.emplace(recovery->record_id, recovery.get());
  }
  const RecordedFilePredicate is_recorded = [&](uint64_t record_id, FileId file_id) {
    return recoveries.contains(record_id) && recoveries.at(record_id)->file_ids.contains(file_id);
  };
  for (const ClientRecord& record : records.clients) {
    if (!recoveries.contains(record.record_id) && !load_guard_record(server, record, is_recorded)) {
      server.store.erase_client_record(record.record_id);
    }
  }
}

void release_recovery(EventContext& context, const Recovery& recovery, Client* client) {
  ServerState& server = context.server;
  for (const FileId file_id : recovery.file_ids) {
    const LockedFile file = server.files.lock_file(file_id);
    if (client == nullptr || file->find_holder(*client) == nullptr) {
      end_stale_page_guard(server, *file, recovery.record_id);
      if (client != nullptr) {
        server.raise_barrier(server.store.remove_client_file(recovery.record_id, file_id));
      }
    }
    if (--file->grace_count == 0) {
      server.statistics.add(&ServerStatistics::files_in_grace, -1);
      wake_parked_compounds(context, *file);
    }
  }
  const std::scoped_lock lock{server.registry_mutex};
  server.completed_clients.erase(recovery.record_id);
  if (--server.unresolved_recovery_count == 0) {
    server.is_in_server_wide_grace = false;
    server.store.put_lease_seconds(server.options.lease.count());
    server.observer.record_grace_end(server.get_lease_time());
  }
}

/// Ends a server-wide grace period if no recorded client is absent or still reclaiming.
void release_completed_clients(EventContext& context) {
  ServerState& server = context.server;
  std::unique_lock registry_lock{server.registry_mutex};
  if (server.completed_clients.size() < server.unresolved_recovery_count) return;
  const auto clients = std::exchange(server.completed_clients, {});
  registry_lock.unlock();
  for (const auto& [record_id, client] : clients) {
    std::unique_lock client_lock{client->mutex};
    const std::unique_ptr<Recovery> recovery = std::move(client->recovery);
    client_lock.unlock();
    if (recovery) release_recovery(context, *recovery, client.get());
  }
}

/// Returns the position to wait for, or 0 if the record exists. `client.mutex` must be held.
LogPosition create_client_record(ServerState& server, Client& client) {
  if (client.record_id != 0) return 0;
  client.record_id = server.next_record_id++;
  return server.store.put_client_record(client.record_id,
                                        encode_xdr(StoredIdentity{.owner = client.name.owner,
                                                                  .principal = client.principal,
                                                                  .host = client.name.host,
                                                                  .address = client.name.address}));
}

}  // namespace

void start_grace(ServerState& server) {
  const RecoveryRecords records = server.store.get_recovery_records();
  for (const ClientRecord& record : records.clients) {
    server.next_record_id = std::max(server.next_record_id.load(), record.record_id + 1);
    StoredIdentity identity;
    const bool is_readable =
        XdrReader{record.identity}(identity) && identity.version == StoredIdentity::kVersion;
    if (record.file_ids.empty() && !(is_readable && server.options.has_server_wide_grace)) continue;
    // No client matches an unreadable identity, so its files wait for the whole grace period.
    if (!is_readable) identity = {};
    for (const FileId file_id : record.file_ids) {
      if (server.files.lock_file(file_id)->grace_count++ == 0) {
        server.statistics.add(&ServerStatistics::files_in_grace);
      }
    }
    server.absent_clients.emplace(
        std::pair{identity.owner, identity.principal},
        std::make_unique<Recovery>(
            Recovery{record.record_id,
                     {.owner = identity.owner, .host = identity.host, .address = identity.address},
                     {record.file_ids.begin(), record.file_ids.end()}}));
  }
  load_guards(server, records);
  for (const FileId file_id : server.store.list_orphans()) {
    server.files.lock_file(file_id)->is_orphan = true;
  }
  server.recorded_client_count = server.unresolved_recovery_count = server.absent_clients.size();

  // The stored lease is the longest that any recorded client can be relying on.
  std::chrono::seconds longest_lease = server.options.lease;
  if (!server.absent_clients.empty()) {
    const std::chrono::seconds previous_lease{records.lease_seconds};
    longest_lease = std::max(longest_lease, previous_lease);
    server.grace_end = previous_lease + kMaxTickGap;
    server.timers.add_timer(server.grace_end, expire_absent_clients);
    server.is_in_server_wide_grace = server.options.has_server_wide_grace;
  }
  if (longest_lease.count() != records.lease_seconds) {
    server.raise_barrier(server.store.put_lease_seconds(longest_lease.count()));
  }
}

void adopt_recovery(ServerState& server, const std::shared_ptr<Client>& client) {
  auto node = server.absent_clients.extract(std::pair{client->name.owner, client->principal});
  if (!node) return;
  const std::scoped_lock lock{client->mutex};
  client->recovery = std::move(node.mapped());
  client->record_id = client->recovery->record_id;
  client->min_lease_expiry = server.grace_end;
  renew_lease(server, *client);
  server.timers.add_timer(kMaxGracePeriodCount * server.grace_end, client, fence_if_reclaiming);
}

bool may_reclaim(Client& client, FileId file_id) {
  const std::scoped_lock lock{client.mutex};
  if (client.is_reclaim_complete) return false;
  return is_recovering_file(client, file_id);
}

void resolve_recovery(EventContext& context, const Recovery& recovery, Client* client) {
  release_recovery(context, recovery, client);
  if (context.server.is_in_server_wide_grace) release_completed_clients(context);
}

LogPosition record_client_file(ServerState& server, Client& client, FileId file_id) {
  if (is_recovering_file(client, file_id)) return 0;
  create_client_record(server, client);
  return server.store.add_client_file(client.record_id, file_id);
}

LogPosition erase_client_file(ServerState& server, Client& client, FileId file_id) {
  if (client.is_revoked || is_recovering_file(client, file_id)) return 0;
  return server.store.remove_client_file(client.record_id, file_id);
}

Status complete_reclaim(Compound& compound) {
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  std::unique_ptr<Recovery> recovery;
  // First, so that the owner never has two recovery records.
  revoke_predecessor(*compound.context, client);
  {
    std::unique_lock registry_lock{server.registry_mutex, std::defer_lock};
    if (server.options.has_server_wide_grace) registry_lock.lock();
    const std::scoped_lock lock{client.mutex};
    if (client.is_revoked) return Status::kDeadSession;
    if (client.is_reclaim_complete.exchange(true)) return Status::kCompleteAlready;
    if (!server.options.has_server_wide_grace) {
      recovery = std::move(client.recovery);
    } else if (client.recovery) {
      server.completed_clients.emplace(client.record_id, compound.session->client);
    } else {
      compound.require_durable(create_client_record(server, client));
    }
  }
  if (recovery) release_recovery(*compound.context, *recovery, &client);
  if (server.is_in_server_wide_grace) release_completed_clients(*compound.context);
  return Status::kOk;
}

}  // namespace rangefs

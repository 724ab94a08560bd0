#include "state/recovery/grace.h"

#include "state/linux_compat/downgrade_records.h"
#include "state/linux_compat/host_drains.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/linux_compat/lock_users.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/linux_compat/stored_changes.h"
#include "state/model/audit_line.h"
#include "state/recovery/bounds_updates.h"
#include "state/recovery/file_grace.h"
#include "state/recovery/inherited_directory_leases.h"
#include "state/recovery/last_paths.h"
#include "state/recovery/resend_grace.h"
#include "state/recovery/restore_marks.h"
#include "state/recovery/wildcard_records.h"
#include "state/recovery/witness_recovery.h"
#include "state/session/change_leases.h"
#include "state/session/client_record.h"
#include "state/session/leases.h"
#include "state/session/sessions.h"
#include "state/session/witness_records.h"
#include "storage/log_position.h"

namespace rangefs {
namespace {

/// More than a client needs between two reclaims.
constexpr uint64_t kMaxRequestCountWithoutReclaim = 8;
/// The library reclaims and resends 32 files at a time or more, in up to three round trips each.
/// This allows for round trips of 200 ms.
constexpr Duration kReclaimTimePerFile = std::chrono::milliseconds{20};

bool is_group_primary(const ServerState& server) {
  return (server.store.get_last_position() & kMinStandaloneIndex) == 0;
}

void expire_absent_clients(EventContext& context) {
  ServerState& server = context.server;
  if (const LeaseTime end = server.grace_end + server.handshake_delay.load();
      server.get_lease_time() < end) {
    return server.timers.add_timer(end, expire_absent_clients);
  }
  bool has_postponed_client = false;
  revoke_absent_clients(context, RevocationReason::kMissedGrace,
                        [&](const ClientName& name, const Principal& principal) {
                          const bool may_revoke =
                              !may_have_been_refused(server, name) &&
                              prepare_absent_revocation(server, name.owner, principal);
                          has_postponed_client |= !may_revoke;
                          return may_revoke;
                        });
  if (has_postponed_client) {
    server.timers.add_timer(server.get_lease_time() + kMaxTickGap, expire_absent_clients);
  }
}

bool has_stopped_reclaiming(const ServerState& server, Client& client) {
  const Duration max_pause = std::max<Duration>(server.grace_end / 10, std::chrono::seconds{1});
  const std::scoped_lock lock{client.mutex};
  return server.get_lease_time() >= client.reclaim_time + max_pause &&
         client.executing_count == 0 &&
         (client.has_renewed_since_reclaim ||
          client.request_count_since_reclaim > kMaxRequestCountWithoutReclaim);
}

/// Whether a request of the client waits for the server, and not for another client.
/// `client.mutex` must be held.
bool is_waiting_for_server(const ServerState& server, const Client& client) {
  if (client.own_connection_count == 0 && may_have_been_refused(server, client.name)) return true;
  size_t parked_count = 0;
  for (const auto& session : client.sessions) parked_count += session->parked_count;
  if (client.executing_count > parked_count) return true;
  const auto connection = client.request_connection.lock();
  return connection && connection->has_unread_input();
}

/// Checks a returning client every kMaxTickGap. `deadline` moves while its recovery waits for the
/// server, or any request of it for a log that has not advanced from `durable_position`, the
/// position at the previous check.
void fence_if_reclaiming(ServerState& server, const std::shared_ptr<Client>& client,
                         LeaseTime deadline, LogPosition durable_position) {
  if (client->is_reclaim_complete || client->is_revoked) return;
  const LeaseTime now = server.get_lease_time();
  const LogPosition position = server.store.get_durable_position();
  if (const std::scoped_lock lock{client->mutex}; client->executing_count > 0 &&
                                                  position == durable_position &&
                                                  position < server.store.get_last_position()) {
    deadline += kMaxTickGap;
    record_reclaim_progress(server, *client);
  } else if (client->request_count_since_reclaim <= kMaxRequestCountWithoutReclaim &&
             is_waiting_for_server(server, *client)) {
    deadline += kMaxTickGap;
    client->reclaim_time = std::min(client->reclaim_time + kMaxTickGap, now);
  }
  if (now >= deadline + server.handshake_delay.load() ||
      (now >= server.grace_end && has_stopped_reclaiming(server, *client))) {
    return fence_client(server, client);
  }
  server.timers.add_timer(now + kMaxTickGap, client,
                          [deadline, position](EventContext& context, const auto& alive) {
                            fence_if_reclaiming(context.server, alive, deadline, position);
                          });
}

/// Fills `server.absent_clients`, puts their files in grace, and erases the other client records.
/// Returns whether a record stands for unknown clients.
bool load_absent_clients(ServerState& server) {
  std::map<uint64_t, FileRecordMap> files;
  for (const auto& [key, row] : server.store.list_rows<ClientFileRow>()) {
    // The rows are in key order.
    FileRecordMap& records = files.try_emplace(files.end(), key.id)->second;
    const auto entry = records.try_emplace(records.end(), key.child_id, decode_file_record(row));
    add_initial_grace_reference(server, key.child_id, entry->second.bounds);
  }
  auto wildcards = load_wildcard_records(server);
  auto visitors = load_visitor_records(server);
  server.absent_clients.reserve(files.size());
  server.owners.reserve(files.size());
  server.sessions.reserve(files.size());
  bool has_unknown_clients = false;
  for (auto& [key, client] : load_record_rows<ClientRow>(server)) {
    if (client.state == ClientRow::State::kUnknownClients) {
      // They can neither reclaim nor resend, so the files stay readable.
      has_unknown_clients = true;
      client.host = "(clients from before the restore)";
    } else if (!files.contains(key.id) && !wildcards.contains(key.id) &&
               !visitors.contains(key.id) && !server.store.find_row<ChangingClientRow>(key) &&
               !server.options.has_server_wide_grace) {
      erase_client_record(server, key.id);
      continue;
    }
    server.absent_clients.emplace(
        std::pair{client.owner, Principal{client.uid, client.peer_identity}},
        std::make_unique<Recovery>(
            Recovery{key.id,
                     {.owner = client.owner, .host = client.host, .address = client.address},
                     std::move(files[key.id]),
                     std::move(wildcards[key.id]),
                     client.state == ClientRow::State::kFenced,
                     client.verifier,
                     std::move(visitors[key.id])}));
  }
  return has_unknown_clients;
}

/// Loads the other tables, and erases the rows that serve no purpose.
void load_file_records(ServerState& server) {
  const RecordedFilePredicate is_recorded = [&](uint64_t record_id, FileId file_id) {
    return server.store.find_row<ClientFileRow>({record_id, file_id}).has_value();
  };
  load_covered_files(server);
  load_witness_records(server);
  load_stale_page_guards(server, is_recorded);
  load_last_paths(server);
  load_restore_marks(server);
  load_downgrades(server, is_recorded);
  erase_orphaned_changes(server);
}

void publish_grace_state(ServerState& server) {
  const bool has_files_in_grace = std::ranges::any_of(
      server.absent_clients, [](const auto& entry) { return !entry.second->files.empty(); });
  if (has_files_in_grace && is_group_primary(server)) {
    server.store.put_row({}, GraceRow{});
  } else if (server.store.find_row<GraceRow>({})) {
    server.store.erase_row<GraceRow>({});
  }
}

void release_recovery(EventContext& context, const Recovery& recovery, Client* client) {
  ServerState& server = context.server;
  reserve_unreported_files(server, recovery, client);
  for (const auto& [file_id, record] : recovery.files) {
    const LockedFile file = server.files.lock_file(file_id);
    if (Holder* holder = client != nullptr ? file->find_holder(*client) : nullptr) {
      schedule_bounds_trim(server, *file, *holder);
    } else {
      end_stale_page_guard(server, *file, recovery.record_id);
      if (client != nullptr) {
        const std::scoped_lock client_lock{client->mutex};
        server.raise_barrier(erase_client_file(server, *client, file_id));
      }
    }
    release_grace_reference(context, *file, record.bounds);
  }
  resolve_wildcard_records(context, recovery);
  resolve_witness_records(context, recovery, client);
  const std::scoped_lock lock{server.registry_mutex};
  server.completed_clients.erase(recovery.record_id);
  if (--server.unresolved_recovery_count == 0) {
    server.is_in_server_wide_grace = false;
    if (is_group_primary(server)) server.store.erase_row<GraceRow>({});
    // A client that lost its last reply relies on the previous lease period until `grace_end`.
    server.timers.add_timer(server.grace_end, [](EventContext& later) {
      later.server.store.put_lease_seconds(later.server.options.lease.count());
    });
    server.observer.record_grace_end(server.get_lease_time());
  }
}

/// Revokes the client ID that `client` had before the restart, if it was fenced.
void revoke_absent_predecessor(EventContext& context, const Client& client) {
  if (const std::scoped_lock lock{context.server.registry_mutex};
      !context.server.absent_clients.contains({client.name.owner, client.principal})) {
    return;
  }
  revoke_absent_clients(context, RevocationReason::kAdministrator,
                        [&](const ClientName& name, const Principal& principal) {
                          return name.owner == client.name.owner && principal == client.principal;
                        });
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

}  // namespace

void start_grace(ServerState& server) {
  server.store.convert_legacy_records();
  const uint32_t stored_lease_seconds = server.store.get_lease_seconds();
  // Every instance stores its lease period before its first reply.
  if (stored_lease_seconds != 0) inherit_directory_leases(server);
  const bool is_restored = load_absent_clients(server);
  load_file_records(server);
  load_lock_users(server, is_restored);
  load_hosts(server);
  publish_grace_state(server);
  for (const FileId file_id : server.store.list_orphans()) {
    server.files.lock_file(file_id)->is_orphan = true;
  }
  server.recorded_client_count = server.unresolved_recovery_count = server.absent_clients.size();

  // The stored lease is the longest that any recorded client can be relying on.
  std::chrono::seconds longest_lease = server.options.lease;
  if (!server.absent_clients.empty()) {
    std::chrono::seconds previous_lease{stored_lease_seconds};
    longest_lease = std::max(longest_lease, previous_lease);
    if (is_restored) previous_lease = longest_lease;  // It may have grown since the backup.
    server.grace_end = previous_lease + kMaxTickGap;
    server.timers.add_timer(server.grace_end, expire_absent_clients);
    inherit_change_leases(server);
    server.is_in_server_wide_grace = server.options.has_server_wide_grace || is_restored;
  }
  if (longest_lease.count() != stored_lease_seconds) {
    server.raise_barrier(server.store.put_lease_seconds(longest_lease.count()));
  }
}

void adopt_recovery(ServerState& server, const std::shared_ptr<Client>& client) {
  const auto entry = server.absent_clients.find({client->name.owner, client->principal});
  if (entry == server.absent_clients.end() || entry->second->is_fenced) return;
  auto node = server.absent_clients.extract(entry);
  const std::scoped_lock lock{client->mutex};
  client->recovery = std::move(node.mapped());
  client->record_id = client->recovery->record_id;
  client->has_earlier_state = true;
  if (client->recovery->verifier != client->get_identifying_verifier()) {
    record_fence_state(server, *client);  // Stores the whole identity.
  }
  client->min_lease_expiry = server.grace_end;
  renew_lease(server, *client);
  client->reclaim_time = server.get_lease_time();
  // A client that the server has kept out past the first period still has the second.
  const LeaseTime start_time =
      may_have_been_refused(server, client->name) ? client->reclaim_time : LeaseTime{};
  const LeaseTime deadline =
      std::max(kMaxGracePeriodCount * server.grace_end, start_time + server.grace_end) +
      std::ssize(client->recovery->files) * kReclaimTimePerFile;
  server.timers.add_timer({}, client, [deadline](EventContext& context, const auto& alive) {
    fence_if_reclaiming(context.server, alive, deadline, 0);
  });
}

void revoke_absent_clients(
    EventContext& context, RevocationReason reason,
    const std::function<bool(const ClientName&, const Principal&)>& matches) {
  ServerState& server = context.server;
  std::vector<std::pair<std::unique_ptr<Recovery>, Revocation>> recoveries;
  std::unique_lock lock{server.registry_mutex};
  for (auto next = server.absent_clients.begin(); next != server.absent_clients.end();) {
    const auto entry = next++;
    if (!matches(entry->second->name, entry->first.second)) continue;
    auto& [recovery, revocation] = recoveries.emplace_back(std::move(entry->second), Revocation{});
    server.absent_clients.erase(entry);
    revocation = {.client = recovery->name, .reason = reason};
    revocation.record = put_audit_line(server, server.observer.format_revocation(revocation));
    store_file_reservations(server, *recovery);
    // Erased under the mutex, so that a client returning now writes its new record after this.
    server.raise_barrier(erase_client_record(server, recovery->record_id));
  }
  lock.unlock();
  for (auto& [recovery, revocation] : recoveries) {
    resolve_recovery(context, *recovery, nullptr);
    server.statistics.add(&ServerStatistics::revocations);
    revocation.file_ids = list_file_ids(recovery->files);
    server.observer.record_revocation(revocation);
  }
}

void record_reclaim_progress(const ServerState& server, Client& client) {
  client.reclaim_time = server.get_lease_time();
  client.request_count_since_reclaim = 0;
  client.has_renewed_since_reclaim = false;
}

Status authorize_reclaim(Compound& compound, uint32_t access, const ReclaimBounds& claimed) {
  Client& client = compound.get_client();
  const FileId file_id = compound.current.file_id;
  const std::scoped_lock lock{client.mutex};
  if (client.is_reclaim_complete || !client.recovery) return Status::kNoGrace;
  const auto entry = client.recovery->files.find(file_id);
  if (entry == client.recovery->files.end()) return Status::kNoGrace;
  record_reclaim_progress(compound.get_server(), client);
  const FileRecord& record = entry->second;
  return (access & ~record.access) == 0 && record.bounds.includes(claimed) ? Status::kOk
                                                                           : Status::kReclaimBad;
}

Status authorize_open_reclaim(Compound& compound, FileState& file, uint32_t access, uint32_t deny,
                              nfs::DelegationType delegation) {
  Client& client = compound.get_client();
  const bool is_delegated = delegation == nfs::DelegationType::kWrite;
  if (!is_delegated && try_reclaim_covered_file(compound, file, access)) {
    const std::scoped_lock lock{client.mutex};
    record_reclaim_progress(compound.get_server(), client);
    return Status::kOk;
  }
  admit_unreported_entry(compound, file, is_delegated ? nfs::kShareBoth : access);
  const bool claims_file = is_delegated || delegation == nfs::DelegationType::kRead || deny != 0;
  RANGEFS_RETURN_IF_ERROR(
      authorize_reclaim(compound, is_delegated ? nfs::kShareBoth : access,
                        claims_file ? ReclaimBounds{} : ReclaimBounds::make_empty()));
  if (is_delegated || !client.is_rangefs_library)
    rule_out_unrecorded_locks(*compound.context, file);
  return Status::kOk;
}

void resolve_recovery(EventContext& context, const Recovery& recovery, Client* client) {
  release_recovery(context, recovery, client);
  if (context.server.is_in_server_wide_grace) release_completed_clients(context);
}

Status complete_reclaim(Compound& compound) {
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  std::unique_ptr<Recovery> recovery;
  std::vector<FileId> resend_file_ids;
  // First, so that the owner never has two recovery records.
  revoke_predecessor(*compound.context, client);
  revoke_absent_predecessor(*compound.context, client);
  {
    std::unique_lock registry_lock{server.registry_mutex, std::defer_lock};
    if (server.options.has_server_wide_grace) registry_lock.lock();
    const std::scoped_lock lock{client.mutex};
    if (client.is_revoked) return Status::kDeadSession;
    if (client.is_reclaim_complete.exchange(true)) return Status::kCompleteAlready;
    if (KernelClientGuard{compound}.complete_reclaim()) {
      resend_file_ids = list_file_ids(client.recovery->files);
      client.kernel.resend_file_ids = {resend_file_ids.begin(), resend_file_ids.end()};
      client.kernel.has_resend_grace = !resend_file_ids.empty();
    }
    if (!server.options.has_server_wide_grace) {
      recovery = std::move(client.recovery);
    } else if (client.recovery) {
      server.completed_clients.emplace(client.record_id, compound.session->client);
    } else {
      compound.require_durable(create_client_record(server, client));
    }
  }
  if (!resend_file_ids.empty()) {
    extend_grace_for_resends(server, compound.session->client, std::move(resend_file_ids));
  }
  if (recovery) release_recovery(*compound.context, *recovery, &client);
  if (server.is_in_server_wide_grace) release_completed_clients(*compound.context);
  return Status::kOk;
}

}  // namespace rangefs

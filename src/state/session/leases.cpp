#include "state/session/leases.h"

#include "state/model/audit_line.h"
#include "state/session/client_record.h"
#include "state/session/witness_records.h"

namespace rangefs {
namespace {

constexpr int kDormancyLeaseCount = 10;

/// `client->mutex` must be held.
void mark_revoked(EventContext& context, const std::shared_ptr<Client>& client,
                  RevocationReason reason) {
  if (client->is_revoked) return;
  ServerState& server = context.server;
  std::optional<Revocation> revocation;
  if (!client->files.empty() || client->recovery) {
    revocation = Revocation{client->name, reason, list_file_ids(client->files),
                            static_cast<size_t>(client->lock_count),
                            static_cast<size_t>(client->delegation_count)};
    revocation->record = put_audit_line(server, server.observer.format_revocation(*revocation));
  }
  if (client->recovery) store_file_reservations(server, *client->recovery);
  if (client->record_id != 0) {
    const LogPosition position = erase_client_record(server, client->record_id);
    if (revocation) server.raise_barrier(position);
  }
  client->is_revoked = true;  // Last: other threads drop the client's state once they see it.
  context.revoked_clients.push_back({client, std::move(revocation)});
}

/// A restart must not end such a client's locks without that fence, so it keeps its record.
bool needs_fence_in_peer_groups(const ServerState& server, const Client& client) {
  return client.is_linux && client.may_hold_locks() && server.kernel_clients.has_peer_groups;
}

void check_lease(EventContext& context, const std::shared_ptr<Client>& client) {
  ServerState& server = context.server;
  const LeaseTime now = server.get_lease_time();
  const Duration dormancy_delay = kDormancyLeaseCount * server.options.lease;
  LeaseTime removal_time{};
  LeaseTime check_time{};
  {
    const std::scoped_lock lock{client->mutex};
    removal_time = check_time = client->lease_expiry;
    if (!client->files.empty() && !client->is_fenced && !client->recovery) {
      removal_time += std::max(server.options.retention_period, dormancy_delay);
      check_time += dormancy_delay;
      if (now >= check_time && client->executing_count == 0 &&
          !needs_fence_in_peer_groups(server, *client)) {
        if (!std::exchange(client->is_dormant, true)) {
          server.store.erase_row<ClientRow>({client->record_id});
        }
        check_time = now + dormancy_delay;
      }
    }
  }
  if (client->is_revoked || (now >= removal_time && revoke_if_expired(context, client))) return;
  start_lease_timer(server, client, std::max(check_time, now + kTickInterval));
}

/// A client whose requests or handshakes wait for a busy server is not silent. `client.mutex` must
/// be held.
bool may_have_unread_renewal(const ServerState& server, const Client& client) {
  if (client.is_fenced) return false;
  const Duration handshake_delay = server.handshake_delay.load() - client.renewal_handshake_delay;
  if (client.own_connection_count == 0 &&
      (server.get_lease_time() < client.lease_expiry.load() + handshake_delay ||
       may_have_been_refused(server, client.name))) {
    return true;
  }
  const auto connection = client.request_connection.lock();
  return connection && connection->has_unread_input();
}

/// `client.mutex` must be held.
RevocationReason get_expiry_reason(const Client& client) {
  if (!client.is_fenced) return RevocationReason::kLeaseExpired;
  return client.recovery && !client.is_reclaim_complete ? RevocationReason::kMissedGrace
                                                        : RevocationReason::kAdministrator;
}

}  // namespace

void renew_lease(ServerState& server, Client& client) {
  extend_lease(server, client);
  client.contact_time = client.renewal_time;
  if (client.is_dormant && !client.is_revoked) {
    client.is_dormant = false;
    server.raise_barrier(restore_client_record(server, client));
  }
}

void extend_lease(ServerState& server, Client& client) {
  // Lease time lags real time, but the next tick advances it by at most kMaxTickGap.
  client.renewal_time = server.get_lease_time();
  client.renewal_handshake_delay = server.handshake_delay;
  const LeaseTime expiry = client.renewal_time + server.options.lease + kMaxTickGap;
  client.lease_expiry.store(std::max(expiry, client.min_lease_expiry), std::memory_order_relaxed);
}

bool revoke_if_expired(EventContext& context, const std::shared_ptr<Client>& client) {
  const auto has_expired = [&] {
    return context.server.get_lease_time() >= client->lease_expiry.load();
  };
  if (!client->is_revoked && has_expired()) {
    const std::scoped_lock lock{client->mutex};
    // RFC 8881 section 8.3: a lease does not expire while a request that renewed it executes.
    if (has_expired() && client->executing_count == 0 &&
        !may_have_unread_renewal(context.server, *client) &&
        context.server.handlers.prepare_revocation(context.server, *client)) {
      mark_revoked(context, client, get_expiry_reason(*client));
    }
  }
  return client->is_revoked;
}

bool revoke_if_stateless(EventContext& context, const std::shared_ptr<Client>& client) {
  const std::scoped_lock lock{client->mutex};
  if (!client->files.empty() || client->recovery || client->executing_count > 0) return false;
  mark_revoked(context, client, RevocationReason::kLeaseExpired);
  return true;
}

void revoke_client(EventContext& context, const std::shared_ptr<Client>& client,
                   RevocationReason reason) {
  const std::scoped_lock lock{client->mutex};
  mark_revoked(context, client, reason);
}

void fence_client(ServerState& server, const std::shared_ptr<Client>& client) {
  {
    const std::scoped_lock lock{client->mutex};
    if (client->is_fenced.exchange(true)) return;
    record_fence_state(server, *client);
  }
  start_lease_timer(server, client, client->lease_expiry);
}

void record_refused_connection(ServerState& server, std::string_view peer_address) {
  const LeaseTime now = server.get_lease_time();
  const std::scoped_lock lock{server.refusal_mutex};
  std::erase_if(server.refusal_times,
                [&](const auto& entry) { return now >= entry.second + server.options.lease; });
  server.refusal_times[std::string{get_peer_host(peer_address)}] = now;
}

bool may_have_been_refused(const ServerState& server, const ClientName& name) {
  const std::scoped_lock lock{server.refusal_mutex};
  const auto entry = server.refusal_times.find(get_peer_host(name.address));
  return entry != server.refusal_times.end() &&
         server.get_lease_time() < entry->second + server.options.lease;
}

void start_lease_timer(ServerState& server, const std::shared_ptr<Client>& client,
                       LeaseTime deadline) {
  server.timers.add_timer(deadline, client, check_lease);
}

}  // namespace rangefs

#include "state/session/leases.h"

namespace rangefs {
namespace {

constexpr int kRetainedLeaseCount = 10;

/// `client->mutex` must be held.
void mark_revoked(EventContext& context, const std::shared_ptr<Client>& client,
                  RevocationReason reason) {
  if (client->is_revoked) return;
  ServerState& server = context.server;
  std::optional<Revocation> revocation;
  if (!client->file_ids.empty() || client->recovery) {
    revocation = Revocation{client->name,
                            reason,
                            {client->file_ids.begin(), client->file_ids.end()},
                            static_cast<size_t>(client->lock_count),
                            static_cast<size_t>(client->delegation_count)};
  }
  if (client->record_id != 0) {
    const LogPosition position = server.store.erase_client_record(client->record_id);
    if (revocation) server.raise_barrier(position);
  }
  client->is_revoked = true;  // Last: other threads drop the client's state once they see it.
  context.revoked_clients.push_back({client, std::move(revocation)});
}

void check_lease(EventContext& context, const std::shared_ptr<Client>& client) {
  ServerState& server = context.server;
  LeaseTime removal_time{};
  {
    const std::scoped_lock lock{client->mutex};
    removal_time = client->lease_expiry;
    if (!client->file_ids.empty() && !client->is_fenced && !client->recovery) {
      removal_time += kRetainedLeaseCount * server.options.lease;
    }
  }
  const LeaseTime now = server.get_lease_time();
  if (client->is_revoked || (now >= removal_time && revoke_if_expired(context, client))) return;
  start_lease_timer(server, client, std::max(removal_time, now + kTickInterval));
}

}  // namespace

void renew_lease(ServerState& server, Client& client) {
  extend_lease(server, client);
  client.contact_time = client.renewal_time;
}

void extend_lease(ServerState& server, Client& client) {
  // Lease time lags real time, but the next tick advances it by at most kMaxTickGap.
  client.renewal_time = server.get_lease_time();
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
    if (has_expired() && client->executing_count == 0) {
      mark_revoked(
          context, client,
          client->is_fenced ? RevocationReason::kAdministrator : RevocationReason::kLeaseExpired);
    }
  }
  return client->is_revoked;
}

void revoke_client(EventContext& context, const std::shared_ptr<Client>& client,
                   RevocationReason reason) {
  const std::scoped_lock lock{client->mutex};
  mark_revoked(context, client, reason);
}

void fence_client(ServerState& server, const std::shared_ptr<Client>& client) {
  {
    const std::scoped_lock lock{client->mutex};
    if (std::exchange(client->is_fenced, true)) return;
  }
  start_lease_timer(server, client, client->lease_expiry);
}

void start_lease_timer(ServerState& server, const std::shared_ptr<Client>& client,
                       LeaseTime deadline) {
  server.timers.add_timer(deadline, client, check_lease);
}

}  // namespace rangefs

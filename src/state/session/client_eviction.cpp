#include "state/session/client_eviction.h"

#include <fmt/format.h>

#include "state/session/leases.h"

namespace rangefs {
namespace {

/// Bounds the time under the registry mutex. The next search continues where this one ended.
constexpr size_t kMaxExaminedClientCount = 1024;
/// A host's share is this many times the free entries, so that it always leaves some to others.
constexpr size_t kShareToFreeRatio = 3;
/// In a full table, a host's share is still `max_clients` divided by this.
constexpr size_t kMinShareDivisor = 64;

/// If `host` is not null, the expired clients of other hosts stay.
bool evict_client(EventContext& context, const HostUsage* host) {
  ServerState& server = context.server;
  std::shared_ptr<Client> expired_client;
  auto entry = server.clients.upper_bound(server.eviction_cursor);
  for (size_t count = std::min(server.clients.size(), kMaxExaminedClientCount); count > 0;
       --count, ++entry) {
    if (entry == server.clients.end()) entry = server.clients.begin();
    const auto& [client_id, client] = *entry;
    server.eviction_cursor = client_id;
    if (client->is_revoked) continue;
    if (client->own_connection_count == 0 && revoke_if_stateless(context, client)) return true;
    if (host != nullptr && client->host_usage.get() != host) continue;
    if (server.get_lease_time() >= client->lease_expiry.load()) expired_client = client;
  }
  return expired_client && revoke_if_expired(context, expired_client);
}

}  // namespace

void set_latest_client(Connection& connection, const std::shared_ptr<Client>& client) {
  if (client) ++client->own_connection_count;
  if (const auto previous = std::exchange(connection.core_state.latest_client, client).lock()) {
    --previous->own_connection_count;
  }
}

std::string make_host_key(const Connection& connection) {
  const auto& user = connection.access.local_user;
  if (user) return fmt::format("user {}", user->uid);
  return fmt::format("{} {}", get_peer_host(connection.peer_address), connection.peer_identity);
}

bool reserve_client_entry(EventContext& context, const std::string& host_key) {
  const ServerState& server = context.server;
  const size_t max_count = server.options.limits.max_clients;
  const size_t free_count = max_count - std::min(max_count, server.clients.size());
  const size_t share = std::max(kShareToFreeRatio * free_count, max_count / kMinShareDivisor);
  const auto host = server.host_usages.find(host_key);
  if (host != server.host_usages.end() && host->second->client_count > share) {
    return evict_client(context, host->second.get());
  }
  return free_count > 0 || evict_client(context, nullptr);
}

}  // namespace rangefs

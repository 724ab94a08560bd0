#include "state/session/client_eviction.h"

#include "state/session/leases.h"

namespace rangefs {
namespace {

/// Bounds the time under the registry mutex. The next search continues where this one ended.
constexpr size_t kMaxExaminedClientCount = 1024;

}  // namespace

void set_latest_client(Connection& connection, const std::shared_ptr<Client>& client) {
  if (client) ++client->own_connection_count;
  if (const auto previous = std::exchange(connection.core_state.latest_client, client).lock()) {
    --previous->own_connection_count;
  }
}

bool evict_client(EventContext& context) {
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
    if (server.get_lease_time() >= client->lease_expiry.load()) expired_client = client;
  }
  return expired_client && revoke_if_expired(context, expired_client);
}

}  // namespace rangefs

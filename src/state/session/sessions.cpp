#include "state/session/sessions.h"

#include "state/session/callbacks.h"
#include "state/session/leases.h"

namespace rangefs {

std::shared_ptr<Session> find_session(ServerState& server, const nfs::SessionId& id,
                                      Connection& connection) {
  const std::scoped_lock lock{server.registry_mutex};
  const auto iterator = server.sessions.find(id);
  if (iterator == server.sessions.end()) return nullptr;
  const bool is_same_peer =
      iterator->second->client->principal.peer_identity == connection.peer_identity;
  if (!is_same_peer) return nullptr;
  connection.is_over_limit = false;
  return iterator->second;
}

void revoke_predecessor(EventContext& context, const Client& client) {
  const std::scoped_lock lock{context.server.registry_mutex};
  const auto record = context.server.owners.find(client.name.owner);
  if (record != context.server.owners.end() && record->second.confirmed.get() == &client &&
      record->second.fenced) {
    revoke_client(context, record->second.fenced, RevocationReason::kAdministrator);
  }
}

void unregister_client(ServerState& server, const std::shared_ptr<Client>& client) {
  const std::scoped_lock registry_lock{server.registry_mutex};
  if (server.clients.erase(client->name.client_id) > 0 && --client->host_usage->client_count == 0) {
    server.host_usages.erase(client->host_usage->key);
  }
  server.disconnected_clients.erase({client->name.host, client->serial});
  if (client->is_confirmed) server.statistics.add(&ServerStatistics::clients, -1);
  if (const auto iterator = server.owners.find(client->name.owner);
      iterator != server.owners.end()) {
    OwnerRecord& record = iterator->second;
    if (record.confirmed == client) record.confirmed = nullptr;
    if (record.unconfirmed == client) record.unconfirmed = nullptr;
    if (record.fenced == client) record.fenced = nullptr;
    if (!record.confirmed && !record.unconfirmed && !record.fenced) server.owners.erase(iterator);
  }
  const std::scoped_lock client_lock{client->mutex};
  for (const auto& session : std::exchange(client->sessions, {})) destroy_session(server, session);
}

void destroy_session(ServerState& server, const std::shared_ptr<Session>& session) {
  if (std::exchange(session->is_destroyed, true)) return;
  server.sessions.erase(session->id);
  std::erase(session->client->sessions, session);
  // A connection can keep the session itself for much longer.
  for (Slot& slot : session->slots) std::string{}.swap(slot.cached_results);
  session->client->host_usage->reply_cache_bytes -= std::exchange(session->reply_cache_bytes, 0);
  close_backchannel(server, *session);
  server.statistics.add(&ServerStatistics::sessions, -1);
}

}  // namespace rangefs

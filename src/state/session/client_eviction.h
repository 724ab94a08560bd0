#pragma once

// Makes room in a full client table, so that client IDs which nobody uses keep nobody out.

#include "state/model/server_state.h"

namespace rangefs {

/// Makes `client`, which may be null, the one that `connection` protects from eviction. The limit
/// on connections thus bounds the clients without state that cannot be evicted. Requires
/// `connection.core_state.mutex`.
void set_latest_client(Connection& connection, const std::shared_ptr<Client>& client);

/// The key in `ServerState::host_usages` for the client IDs that `connection` creates.
std::string make_host_key(const Connection& connection);

/// Whether the host `host_key` may create a client ID. If the table is full or the host has its
/// share of it, that takes the revocation of a client with neither state nor a connection of its
/// own, or else of one whose lease has expired. A host that has its share displaces only its own
/// expired clients. Requires the registry mutex.
bool reserve_client_entry(EventContext& context, const std::string& host_key);

}  // namespace rangefs

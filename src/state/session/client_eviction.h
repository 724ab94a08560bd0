#pragma once

// Makes room in a full client table, so that client IDs which nobody uses keep nobody out.

#include "state/model/server_state.h"

namespace rangefs {

/// Makes `client`, which may be null, the one that `connection` protects from eviction. The limit
/// on connections thus bounds the clients without state that cannot be evicted. Requires
/// `connection.core_state.mutex`.
void set_latest_client(Connection& connection, const std::shared_ptr<Client>& client);

/// Revokes a client that has neither state nor a connection of its own, or else one whose lease has
/// expired. Returns false if it finds neither. Requires the registry mutex.
bool evict_client(EventContext& context);

}  // namespace rangefs

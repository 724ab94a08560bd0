#pragma once

// Linux sends nothing while it sleeps before a retry, and a request does not say that it is
// superseded or overdue. A restarted server can therefore learn these facts only from the store.
//
// A function that takes a Client requires its mutex.

#include "state/model/server_state.h"
#include "storage/schema/tables.h"

namespace rangefs {

/// Brings the row of the client's `change` up to date. Every later reply waits until that is
/// durable. A change that ends with its first attempt gets no row unless it is superseded.
void store_change(ServerState& server, Client& client, uint64_t key, PendingChange& change);

/// Returns the rows from before the restart, by the keys of their changes. Erases them instead if
/// the client's host has rebooted since.
[[nodiscard]] std::map<uint64_t, PendingChangeRow> load_stored_changes(ServerState& server,
                                                                       const Client& client);

/// Erases the rows of the clients that have no recovery record. Call at the start.
void erase_orphaned_changes(ServerState& server);

}  // namespace rangefs

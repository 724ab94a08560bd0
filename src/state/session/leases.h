#pragma once

// Lease renewal, expiry and revocation (RFC 8881 sections 8.3 and 8.4.3).
//
// Revocation always ends the whole client ID, so no revoked stateid needs to be remembered. An
// expired client keeps its state until another client conflicts with it, or for two weeks. After
// ten leases it is dormant: it has no recovery record, so a restart does not wait for it.

#include "state/model/server_state.h"

namespace rangefs {

/// For a message from the client. `client.mutex` must be held.
void renew_lease(ServerState& server, Client& client);
/// For a reply to the client, which does not show that it is alive. `client.mutex` must be held.
void extend_lease(ServerState& server, Client& client);

/// Revokes the client if its lease has expired. Returns whether it is revoked, now or earlier; its
/// state may then be dropped. A file mutex or the registry mutex may be held.
bool revoke_if_expired(EventContext& context, const std::shared_ptr<Client>& client);

/// Revokes the client if that costs it no state and no request. Returns whether it did.
bool revoke_if_stateless(EventContext& context, const std::shared_ptr<Client>& client);

/// Ends the client ID. Its state is released as deferred work. `client->mutex` must not be held.
void revoke_client(EventContext& context, const std::shared_ptr<Client>& client,
                   RevocationReason reason);

/// Refuses the client's further requests, and revokes it when its lease expires.
void fence_client(ServerState& server, const std::shared_ptr<Client>& client);

/// The transport has refused a connection from `peer_address` before it could identify the client.
void record_refused_connection(ServerState& server, std::string_view peer_address);
/// Whether that has happened to the client's host within a lease. Without a connection, the client
/// is then not silent.
bool may_have_been_refused(const ServerState& server, const ClientName& name);

/// Starts the timer that removes the client once it is abandoned.
void start_lease_timer(ServerState& server, const std::shared_ptr<Client>& client,
                       LeaseTime deadline);

}  // namespace rangefs

#pragma once

// The registry of client IDs and sessions.

#include "state/model/server_state.h"

namespace rangefs {

/// Largest values that CREATE_SESSION negotiates.
inline constexpr uint32_t kMaxSlotCount = 1024;
inline constexpr uint32_t kMaxCallbackSlotCount = 64;
inline constexpr uint32_t kMaxOperationCount = 1024;
inline constexpr uint32_t kMaxCachedResponseSize = 64 << 10;

/// Returns null if the session is unknown or belongs to another TLS identity. Locks the registry.
std::shared_ptr<Session> find_session(ServerState& server, const nfs::SessionId& id,
                                      Connection& connection);

/// Revokes the fenced client ID that `client` succeeds, if there is one. Locks the registry.
void revoke_predecessor(EventContext& context, const Client& client);

/// Removes a revoked client and its sessions. Locks the registry.
void unregister_client(ServerState& server, const std::shared_ptr<Client>& client);

/// Requires the registry mutex and `session->client->mutex`.
void destroy_session(ServerState& server, const std::shared_ptr<Session>& session);

}  // namespace rangefs

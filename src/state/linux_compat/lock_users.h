#pragma once

// Linux takes the loss of its client ID for a restart, and reclaims its opens. After
// NFS4ERR_NO_GRACE it opens the files again and resends their writes, even if a lost lock guarded
// them. Only after an error such as NFS4ERR_IO does it give up an open, with its writes and locks.
//
// A *lock user* is a Linux client that may have had a lock. Its record outlives revocations and
// restarts, and makes each refused reclaim of an open fail in that way.

#include "state/model/compound.h"

namespace rangefs {

/// Call before the compound's client gets a lock or a delegation. The reply waits for the record.
void record_lock_user(Compound& compound);

bool is_lock_user(ServerState& server, const std::string& owner, const Principal& principal);
inline bool is_lock_user(ServerState& server, const Client& client) {
  return is_lock_user(server, client.name.owner, client.principal);
}

/// For a restored store, which lacks the records of its source. Stores that any Linux client may
/// have had a lock, until the server has run for the retention period. Called before any request.
void record_unknown_lock_users(ServerState& server);

/// Whether the client is a lock user, or may be an unknown one.
bool may_be_lock_user(ServerState& server, const Client& client);

/// Call once the client has completed its reclaims. Erases its record whenever it has had no lock
/// for a lease period.
void start_lock_user_expiry(ServerState& server, const std::shared_ptr<Client>& client);

void load_lock_users(ServerState& server);

}  // namespace rangefs

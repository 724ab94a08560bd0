#pragma once

// After a restart, Linux first resends its unanswered requests on its previous session. They fail
// with NFS4ERR_BADSESSION, and return after RECLAIM_COMPLETE. Such a request names no client, so it
// is kept under its sender's address and machine name until that host completes its reclaims.

#include "state/model/compound.h"

namespace rangefs {

/// Call when the compound's SEQUENCE fails with NFS4ERR_BADSESSION. Keeps its WRITE, RENAME or
/// truncating OPEN if a client can still reclaim.
void record_lost_request(const Compound& compound);

/// The key of the WRITE, RENAME or truncating OPEN that follows the compound's current operation,
/// if that is a SEQUENCE.
[[nodiscard]] std::optional<uint64_t> find_change_key(const Compound& compound);

/// Makes the lost requests of the client's host its pending changes. Requires `client->mutex`, and
/// `client->recovery`.
void adopt_lost_requests(ServerState& server, const std::shared_ptr<Client>& client);

}  // namespace rangefs

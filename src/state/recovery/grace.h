#pragma once

// Recovery records and the per-file grace period (RFC 8881 sections 8.4.2.1 and 8.4.3).
//
// A durable record names each file on which a client may hold state, and its bounds there. After a
// restart, those bytes are in grace until the client has completed its reclaims or has been
// revoked. A client that returns keeps its record, so reclaims write nothing and a second restart
// starts over.
//
// With a server-wide grace period, clients without files are recorded too, and no record loses a
// file until the last client has completed.

#include "state/model/compound.h"

namespace rangefs {

/// Loads the recovery records. Called once, before any request.
void start_grace(ServerState& server);

/// Gives a newly confirmed client its state from before the restart, if it had any. The registry
/// mutex must be held.
void adopt_recovery(ServerState& server, const std::shared_ptr<Client>& client);

/// For a request that is a step of the client's recovery. `client.mutex` must be held.
void record_reclaim_progress(const ServerState& server, Client& client);

/// Fails unless the client may reclaim state within `claimed`, with the kShare* bits of `access`,
/// on the current file. Its recovery record decides, whoever the caller is.
Status authorize_reclaim(Compound& compound, uint32_t access, const ReclaimBounds& claimed);

/// Like `authorize_reclaim`, for an OPEN, which a wildcard record can authorize too. Requires the
/// file's mutex.
Status authorize_open_reclaim(Compound& compound, FileState& file, uint32_t access, uint32_t deny,
                              nfs::DelegationType delegation);

/// Revokes the clients of the previous instance that have not returned and that satisfy `matches`,
/// which runs under the registry mutex. No mutex may be held.
void revoke_absent_clients(EventContext& context, RevocationReason reason,
                           const std::function<bool(const ClientName&, const Principal&)>& matches);

/// RECLAIM_COMPLETE for all file systems. No mutex may be held.
Status complete_reclaim(Compound& compound);

/// Ends the grace period that `recovery` imposes. `client` keeps the records of the files that it
/// reclaimed; if it is null, the whole record must already be erased. No mutex may be held.
void resolve_recovery(EventContext& context, const Recovery& recovery, Client* client);

}  // namespace rangefs

#pragma once

// A lock of a Linux client can pass on without a LOCKU, at a restart, or in another replica group.
// It then waits for a drain (queue_drain.h) of its *host*: one boot of a Linux client, which its
// fence ID names. A host has a row from its first session here until its unmount, so a restarted
// server knows which hosts may still have requests for it. A drain by boot ID covers each host that
// has it.
//
// A host that stays silent, or only renews its lease, becomes *overdue*. That is as good as a
// drain, because all its changes then fail until a later drain has ended.
//
// Unless stated otherwise, no mutex of a client may be held.

#include "state/model/compound.h"

namespace rangefs {

/// Call at the start.
void load_hosts(ServerState& server);

/// Call when the Linux client creates a session or binds a connection, under its mutex. Linux
/// blocks its slot queue for either, so a drain starts again.
void record_host_session(ServerState& server, const std::shared_ptr<Client>& client);

/// For DESTROY_CLIENTID. Requires the registry mutex.
void erase_host(ServerState& server, const Client& client);

/// Starts a drain of the changes that the host has begun by now, and returns its serial. The
/// client's mutex may be held.
uint64_t request_drain(ServerState& server, uint64_t fence_id);

/// Returns whether the drain with `serial` has ended durably. Makes the host overdue instead if it
/// has been silent for `timeout`.
[[nodiscard]] bool settle_drain(ServerState& server, uint64_t fence_id, uint64_t serial,
                                Duration timeout);

/// Any mutex other than that of the records may be held.
[[nodiscard]] bool is_drain_overdue(ServerState& server, const Client& client);

/// For an overdue host's OPEN with `key`, which creates a file and truncates none. Returns false
/// until it is the retry after NFS4ERR_DELAY, which Linux sends only for a live program.
[[nodiscard]] bool admit_overdue_create(ServerState& server, Client& client, uint64_t key);

}  // namespace rangefs

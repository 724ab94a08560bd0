#pragma once

// Creation and release of a client's state on a file. Every function requires the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Returns the holder for the compound's client, creating it if needed, and makes the reply wait
/// for a recovery record with the kShare* bits of `access`. The caller must add state to it.
/// `may_use_witness` is for an open without a share reservation that the file's permissions allow.
NfsResult<Holder*> acquire_holder(Compound& compound, FileState& file, const FileMetadata& metadata,
                                  uint32_t access, bool may_use_witness = false);

/// Destroys `holder` if it has no open and no delegation.
void release_holder_if_unused(EventContext& context, FileState& file, Holder& holder);

/// Destroys `holder` with all its state.
void drop_holder(EventContext& context, FileState& file, Holder& holder);

/// Destroys `holder` with all its state if its client is revoked or its lease has expired.
bool drop_holder_if_expired(EventContext& context, FileState& file, Holder& holder);

/// Destroys an open stateid and its lock stateids.
void drop_open_state(EventContext& context, FileState& file, Holder& holder, uint64_t serial);

/// Destroys the lock stateids of `open`. Returns whether that released locks.
bool drop_lock_states(ServerState& server, FileState& file, Holder& holder, OpenState& open);

/// Destroys a lock stateid, and the owner's locks if it was the owner's last one.
void drop_lock_state(EventContext& context, FileState& file, Holder& holder, uint64_t serial);

void set_share_mode(FileState& file, OpenState& open, uint32_t access, uint32_t deny);

/// Whether an open other than `ignored_serial` of the compound's client conflicts with `access` or
/// `deny` (RFC 8881 section 9.7). Drops conflicting holders whose lease has expired.
bool has_share_conflict(Compound& compound, FileState& file, uint32_t access, uint32_t deny,
                        std::optional<uint64_t> ignored_serial = std::nullopt);

/// Call after a quota has refused a change. That conflicts with the expired clients that alone keep
/// an orphan which counts for the quota. Revokes them, and returns whether the deferred work will
/// free an orphan. No mutex may be held.
bool revoke_orphan_holders(EventContext& context);

/// The deferred part of a revocation. No mutex may be held.
void release_revoked_client(EventContext& context, const RevokedClient& revoked);

}  // namespace rangefs

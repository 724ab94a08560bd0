#pragma once

// Linux takes the loss of its client ID for a restart, and reclaims its opens. After
// NFS4ERR_NO_GRACE it opens the files again and resends their writes, even if a lost lock guarded
// them. Only after an error such as NFS4ERR_IO does it give up an open, with its writes and locks.
//
// A *lock user* is one boot of a Linux client that may have had a lock. Its row outlives
// revocations and restarts, and holds its fence (see fences.h). Only the client owner and its
// verifier identify it, so a new certificate or address changes nothing.
//
// Only the unmount of the mount that had the locks erases the row. A second mount has the same
// owner and verifier, so the row follows the client IDs of the first: Linux presents its stale one
// before it asks for the next. Another verifier can be another network namespace, and erases
// nothing.
//
// Any mutex other than that of the records may be held.

#include "state/model/compound.h"

namespace rangefs {

/// Called after all other tables are loaded. If `is_restored`, or if the store was last served by a
/// release that did not record its lock users, any Linux client counts as one until the server has
/// run for the retention period.
void load_lock_users(ServerState& server, bool is_restored);

/// Call before the compound's client gets a lock or a delegation. The reply waits for the row.
void record_lock_user(Compound& compound);

bool is_lock_user(ServerState& server, const std::string& owner, const nfs::Verifier& verifier);

/// Whether the client is a lock user, or may be an unknown one.
bool may_be_lock_user(ServerState& server, const Client& client);

/// Whether a lock of the client, here or in another replica group, may guard its changes.
[[nodiscard]] bool may_rely_on_locks(ServerState& server, const Client& client);

/// Call once the client has completed its reclaims. Erases its row whenever it has had no lock for
/// a lease period, unless it is fenced or has an overdue retry.
void start_lock_user_expiry(ServerState& server, const std::shared_ptr<Client>& client);

/// Call before a client is confirmed, which ends the locks of its owner's other boots. Fences
/// those, and returns false until every replica group has confirmed that.
[[nodiscard]] bool prepare_client_boot(ServerState& server, const Client& client);

/// For a newly confirmed client.
void record_client_boot(ServerState& server, const Client& client);

/// For each CREATE_SESSION of `client`, with its mutex held and the session added.
void record_mount_session(Compound& compound, Client& client);

/// For RECLAIM_COMPLETE.
void record_mount_return(ServerState& server, const Client& client);

/// For DESTROY_CLIENTID, which Linux sends at a mount's end. Erases that mount's row and fence.
void record_unmount(Compound& compound, const Client& client);
/// The same if `client_id` has ended: Linux does not recover a mount in order to unmount it.
void record_stale_unmount(Compound& compound, uint64_t client_id);

/// For a refused reclaim. Fences the client, and returns whether every replica group has confirmed
/// that.
[[nodiscard]] bool fence_lock_user(ServerState& server, const Client& client);

/// Call before an expired client is revoked, under its mutex. Fences it if it loses a lock or has
/// an overdue retry, and returns false until every replica group has confirmed that.
[[nodiscard]] bool prepare_revocation(ServerState& server, const Client& client);

/// The same for a client that has missed its grace period.
[[nodiscard]] bool prepare_absent_revocation(ServerState& server, const std::string& owner,
                                             const Principal& principal);

/// Whether this or another replica group has fenced the client.
bool is_fenced_for_changes(ServerState& server, const Client& client);

/// This group's fences, and then the imported ones. No mutex may be held.
std::vector<FenceReport> list_fences(ServerState& server);

/// Returns false unless this group owns the fence.
bool clear_fence(ServerState& server, uint64_t fence_id);

}  // namespace rangefs

#pragma once

// Linux releases a killed program's locks without waiting for its changes to other files. It also
// keeps retrying that program's WRITEs and RENAMEs, and no request names its program or its guard.
//
// A change is *pending* while it executes, and from a reply that makes Linux retry it until that
// retry. None of the client's locks passes on while an earlier change is pending. A retry that is
// overdue stops being pending. Any identical request can be that retry, so all of them fail for as
// long as the client ID exists. If that ID expires, the client is fenced; see lock_users.h.
//
// A replica group of release 0.4.0 asks for no drain before its locks pass on. In a cluster, a
// pending write is therefore also *superseded* by any later change of its bytes, and then fails.
//
// All of this survives a restart; see stored_changes.h.
//
// Every function requires `client.mutex`.

#include "state/model/compound.h"

namespace rangefs {

/// Linux retries a WRITE after 100 ms. A change stays pending this long after a reply that causes a
/// retry, and a RENAME also for its longer pause, because an identical request may have been taken
/// for that retry.
inline constexpr Duration kRetryMargin = std::chrono::milliseconds{300};

/// Starts an attempt of the change with `key` on `slot_id`, and returns the key for `end_attempt`.
/// Fails if the attempt can be an overdue retry.
NfsResult<uint64_t> begin_attempt(ServerState& server, Client& client, uint64_t key,
                                  uint32_t slot_id, std::optional<WrittenBytes> written_bytes);

/// The reply on `slot_id` refuses an attempt of the change with `key`. Until the client has shown
/// that it has that reply, a restarted server refuses one more attempt.
void record_refusal(Client& client, uint64_t key, uint32_t slot_id);

/// Call for each new request. Forgets the refusals whose slots it shows to be reused or free.
void acknowledge_refusals(ServerState& server, Client& client, const nfs::SequenceArgs& sequence);

/// `causes_retry` is whether the reply asks Linux to send the request again.
void end_attempt(ServerState& server, const std::shared_ptr<Client>& client,
                 const ChangeAttempt& attempt, bool causes_retry);

/// Counts a request that failed on the client's previous session.
void await_retry(ServerState& server, const std::shared_ptr<Client>& client, uint64_t key);

/// Adds the changes that were pending or refused before the restart. Call after the `await_retry`
/// of each lost request, which this stores.
void adopt_stored_changes(ServerState& server, const std::shared_ptr<Client>& client);

/// Marks the client's pending writes of `bytes` that began by `start_time`, except the one with
/// `own_key`.
void supersede_pending_writes(ServerState& server, Client& client, WrittenBytes bytes,
                              LeaseTime start_time, std::optional<uint64_t> own_key);

/// Returns whether no change that began by `start_time` is pending. The caller has waited since
/// then, and relies on a true result: it makes those changes' overdue retries fail.
[[nodiscard]] bool settle_changes(ServerState& server, Client& client, LeaseTime start_time);

/// Returns whether the LOCKU with `key` may proceed. It waits only for the changes that began
/// before the first call for it.
[[nodiscard]] bool admit_unlock(ServerState& server, Client& client, uint64_t key);

}  // namespace rangefs

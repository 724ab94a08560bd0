#pragma once

// Keeps each holder's reclaim bounds in its recovery record (spec/bounds.pml).
//
// At every position of the log, the bounds include all that the client can hold: they widen before
// a grant, whose reply waits for that entry, and they shrink after a release, without a wait.
// They only widen while the client reclaims the file.
//
// A first open is unbounded, so that neither its first lock nor a delegation waits for the log
// again. The bounds stay the whole file while the holder uses a file that it has been delegated, or
// locks it in a closed loop. Other clients than the library are unbounded from their first lock or
// their first open for writing on, because they may reclaim or resend more than the server sees.
//
// Every function requires the file's mutex. Only the first allows the client's.

#include "state/model/compound.h"

namespace rangefs {

/// For a new holder, whose file is in `client.files`. Requires `client.mutex`.
BoundsState make_bounds_state(const Client& client, FileId file_id);

/// Call at the end of an OPEN, which has added the kShare* bits of `deny`.
void bound_open(Compound& compound, FileState& file, Holder& holder, uint32_t deny);

/// Call when a lock is about to be granted, or to wait, so that the entry becomes durable
/// meanwhile. A grant must also call `require_durable_bounds`.
void bound_lock_request(Compound& compound, FileState& file, Holder& holder, std::string_view owner,
                        LockRange range);

/// Makes the compound's reply wait until the holder's bounds are durable. The functions below that
/// take a compound do that too.
void require_durable_bounds(Compound& compound, const Holder& holder);

/// Call for each grant of a delegation: with `window` for a scan window, and otherwise without.
void bound_delegation(Compound& compound, FileState& file, Holder& holder,
                      std::optional<LockRange> window = {});

/// Call when a mount starts to watch the file's data.
void bound_page_cache(Compound& compound, FileState& file, Holder& holder);

/// Call after the holder has released locks.
void trim_bounds_after_release(ServerState& server, FileState& file, Holder& holder);

/// Call when the holder's delegation has ended, or its reclaim.
void schedule_bounds_trim(ServerState& server, FileState& file, Holder& holder);

/// Handles the deadlines of the file's holders.
void trim_due_bounds(ServerState& server, FileState& file);

/// Makes the bounds exact, except those of the range holders that are in contact, which would have
/// to widen them again at once.
void trim_all_bounds(ServerState& server, FileState& file);

}  // namespace rangefs

#pragma once

// If a program is killed while its write waits for a restart, Linux reclaims the open but not the
// lock, and sends the write after RECLAIM_COMPLETE. If the write had no slot before, the server has
// never seen it, and nothing tells it from a new one.
//
// From its reclaim of a writable open until it has emptied its queue, a lock user is therefore in
// its *resend window*. In it, an unlocked write through that open fails if another client has a
// lock on the bytes, or has changed them since the reclaim. A drain (queue_drain.h) closes the
// window within a few round trips. For a client that sends no SEQUENCE after a probe, the window
// closes on idle requests instead.
//
// A function that takes a FileState requires its mutex, and one that takes a Client requires that
// client's.

#include "state/model/compound.h"
#include "state/model/file_state.h"

namespace rangefs {

/// For a lock user's reclaim of `open`.
void open_resend_window(Holder& holder, OpenState& open);

/// Counts a new request of `client`, and closes the window once its queue has been empty.
void advance_resend_window(ServerState& server, Client& client, const nfs::SequenceArgs& sequence);

/// Returns whether the new LOCK with `key` may proceed. Its holder's writes to any file look like
/// resent ones, so it waits until those have arrived and ended.
[[nodiscard]] bool admit_lock(const Compound& compound, uint64_t key);

/// Whether a write of `range` may be a resent one that would undo another client's work, unless
/// `holder` has a lock on it. `open` is null for a delegation's stateid.
[[nodiscard]] bool is_superseded_write(const FileState& file, Holder& holder, const OpenState* open,
                                       LockRange range);

/// Records a change of `range` for the file's holders other than `writer`, which may be null.
void supersede_range(FileState& file, const Holder* writer, LockRange range);

}  // namespace rangefs

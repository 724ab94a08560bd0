#pragma once

// If a program is killed while its write waits for a restart, Linux reclaims the open but not the
// lock, and resends the write after RECLAIM_COMPLETE. Nothing tells it from a new write.
//
// From its reclaim of an open until it has emptied its queue, a lock user is therefore in its
// *resend window*. In it, an unlocked write through that open fails if another client has a lock on
// the bytes, or has written them since the reclaim. A function that takes a FileState requires its
// mutex.

#include "state/model/compound.h"
#include "state/model/file_state.h"

namespace rangefs {

/// For a lock user's reclaim of `open`.
void begin_resend_window(Holder& holder, OpenState& open);

/// Counts a request of `client`. Requires its mutex.
void advance_resend_window(Client& client, uint32_t operation_count);

/// For a new lock, which may guard writes of any file. From then on, the window protects only bytes
/// that other clients guard with an exclusive lock on those same bytes.
void record_lock_in_resend_window(Client& client);

/// Fails for a write that may be resent and superseded. Otherwise records it for the other holders.
/// `holder` is null for an anonymous stateid, and `open` also for a delegation's.
Status check_resent_write(FileState& file, Holder* holder, const OpenState* open, LockRange range);

}  // namespace rangefs

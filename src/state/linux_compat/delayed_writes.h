#pragma once

// Linux retries a direct write after NFS4ERR_DELAY even if its program has been killed, and has
// thereby released the lock that guarded the write in another file.
//
// A delayed write is *superseded* once its client has released any lock and another client has then
// written its bytes. Its retry fails, unless its client has a lock on those bytes. Every function
// requires the file's mutex.

#include "state/model/compound.h"
#include "state/model/file_state.h"

namespace rangefs {

/// Call with the `status` of each authorization of a WRITE.
void record_write_attempt(Compound& compound, FileState& file, LockRange range,
                          std::string_view data, Status status);

/// Fails for the retry of a superseded write, which has the same `range` and `data`.
Status check_write_retry(Compound& compound, FileState& file, LockRange range,
                         std::string_view data);

/// Call for each authorized change of `range`.
void supersede_delayed_writes(Compound& compound, FileState& file, LockRange range);

}  // namespace rangefs

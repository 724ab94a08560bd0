#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// The server would refuse a handoff with too many locks, and all of them would be lost. So the
/// client enforces the server's limit on the locks that it grants. Returns true if the file's table
/// may grow now: a call that is queued must check again before it changes the table.
[[nodiscard]] bool reserve_lock(CoreState& core, FileState& file);

[[nodiscard]] bool splits_lock(FileState& file, OwnerId owner, LockRange range);
/// Returns true if `owner` may unlock `range` now. Splitting a lock may use twice the limit.
[[nodiscard]] bool reserve_unlock(CoreState& core, FileState& file, OwnerId owner, LockRange range);

}  // namespace rangefs::client

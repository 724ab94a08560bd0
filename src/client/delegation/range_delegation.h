#pragma once

// Range delegations (docs/protocol.md). The server has exactly those parts of the client's locks
// that are outside its delegated bytes. A grant or a return moves locks across that border, so no
// lock operation of the file is submitted while one is pending.

#include "client/delegation/range_grant.h"
#include "client/model/file_state.h"
#include "wire/range_types.h"

namespace rangefs::client {

/// True while lock operations that need the server must wait.
[[nodiscard]] inline bool is_range_change_pending(const FileState& file) {
  return file.delegation.is_busy() || !file.ranges.recalled.empty();
}

/// Whether a request for ranges is safe now.
[[nodiscard]] bool may_request_ranges(const CoreState& core, const FileState& file);
/// Whether RANGE_GET is also worth its cost.
[[nodiscard]] bool may_request_all_ranges(const CoreState& core, const FileState& file);

/// Call for a lock that the client has no authority to grant. Returns true if it has asked for
/// ranges, and the lock should wait for the answer. `will_read` says that the caller reads `range`
/// next.
bool request_ranges_for_lock(CoreState& core, FileState& file, LockRange range, LockKind kind,
                             bool will_read);

/// If the recalled `record` is cached, arranges to get it back, with its new data, in the compound
/// of a later read or write.
void record_visited_record(CoreState& core, FileState& file, LockRange record);

/// Handles CB_RECALL_RANGE. Idempotent.
nfs::CallbackRecallRangeResult recall_ranges(CoreState& core,
                                             const nfs::CallbackRecallRangeArgs& args);

/// Starts a return or a request that is due.
void advance_ranges(CoreState& core, FileState& file);

/// Ranges do not survive a restart of the server: their locks are reclaimed as server locks.
void erase_ranges(FileState& file);

}  // namespace rangefs::client

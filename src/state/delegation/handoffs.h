#pragma once

// What a handoff leaves: server locks, and ranges. Every function requires the file's mutex.

#include "state/model/compound.h"
#include "wire/handoff_types.h"

namespace rangefs {

bool are_ranges_allowed(const ServerState& server, const FileState& file);

/// The caller must add an extent. Precondition: the client has no delegation.
Delegation& add_range_delegation(ServerState& server, FileState& file, Holder& holder);

/// Validates the handoff of the write delegation of `holder`, and makes server locks of its locks.
/// Returns the serial of its open.
NfsResult<uint64_t> transfer_handoff_locks(ServerState& server, FileState& file, Holder& holder,
                                           const nfs::HandOverArgs& args);

/// Preconditions: the write delegation has ended, and `extents` is validated and not empty.
const Delegation& add_kept_extents(ServerState& server, FileState& file, Holder& holder,
                                   uint64_t open_serial, std::span<const nfs::Extent> extents);

}  // namespace rangefs

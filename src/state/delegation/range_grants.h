#pragma once

// Which bytes a client is delegated after a handoff. Every function requires the file's mutex.

#include "state/model/compound.h"
#include "state/model/stateids.h"
#include "wire/range_types.h"

namespace rangefs {

bool are_ranges_allowed(const ServerState& server, const FileState& file);

/// Fails with kOldStateid if a later attempt has overtaken the one with `sequence`.
Status advance_sequence(Holder& holder, uint64_t sequence);
/// `find_open_state`, then `advance_sequence`.
NfsResult<NamedState> find_sequenced_open(Compound& compound, FileState& file,
                                          const nfs::Stateid& stateid, uint64_t sequence);

/// The caller must add an extent. Precondition: the client has no delegation.
Delegation& add_range_delegation(ServerState& server, FileState& file, Holder& holder);

/// Delegates to `holder` every byte that no other client uses, unless policy refuses. The locks
/// that it took through `open` in those bytes leave the server's table: the client keeps them.
nfs::RangeGetResult grant_ranges(Compound& compound, FileState& file, Holder& holder,
                                 const OpenState& open, const nfs::RangeGetArgs& args);

}  // namespace rangefs

#pragma once

// Which bytes a client is delegated after a handoff. Every function requires the file's mutex.

#include "state/model/compound.h"
#include "state/model/stateids.h"
#include "wire/range_types.h"

namespace rangefs {

/// Fails with kOldStateid if a later attempt has overtaken the one with `sequence`.
Status advance_sequence(Holder& holder, uint64_t sequence);
/// `find_open_state`, then `advance_sequence`.
NfsResult<NamedState> find_sequenced_open(Compound& compound, FileState& file,
                                          const nfs::Stateid& stateid, uint64_t sequence);

/// The conditions of every grant, whatever the other clients hold.
bool may_receive_ranges(const ServerState& server, const FileState& file, Client& client);

/// Delegates the bytes of `range` that no other client uses. Returns the time until a retry if
/// there are none, or they are too fragmented. Precondition: `may_receive_ranges`.
std::optional<Duration> delegate_free_bytes(Compound& compound, FileState& file, Holder& holder,
                                            const OpenState& open, LockKind kind,
                                            LockRange range = {});

/// All extents of the holder's range delegation, which from now on ends with `open`.
std::vector<nfs::Extent> report_extents(Compound& compound, FileState& file, const Holder& holder,
                                        const OpenState& open);

/// Delegates to `holder` every byte that no other client uses, unless policy refuses. The locks
/// that it took through `open` in those bytes leave the server's table: the client keeps them.
nfs::RangeGetResult grant_ranges(Compound& compound, FileState& file, Holder& holder,
                                 const OpenState& open, const nfs::RangeGetArgs& args);

}  // namespace rangefs

#pragma once

// Which bytes a client is delegated after a handoff. Every function requires the file's mutex.

#include "state/model/compound.h"
#include "wire/range_types.h"

namespace rangefs {

/// Delegates to `holder` every byte that no other client uses, unless policy refuses. The locks
/// that it took through `open` in those bytes leave the server's table: the client keeps them.
nfs::RangeGetResult grant_ranges(Compound& compound, FileState& file, Holder& holder,
                                 const OpenState& open, const nfs::RangeGetArgs& args);

/// Recalls the ranges of a client that could have the whole file instead, or arranges to check
/// again when the hold-off ends.
void check_range_upgrade(EventContext& context, FileState& file);

}  // namespace rangefs

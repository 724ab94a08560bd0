#pragma once

// The shared ranges that a scan takes ahead of itself. Taking them never waits for a lock, never
// revokes a client, and costs the file's other users no credit.

#include "state/model/compound.h"
#include "wire/prefetch_types.h"

namespace rangefs {

/// Recalls other clients' exclusive bytes from the window, waits briefly for their return, and
/// grants what is free then. Fails with kSuspended while it waits. Requires the file's mutex.
NfsResult<nfs::WindowGetResult> grant_window(Compound& compound, FileState& file, Holder& holder,
                                             const OpenState& open, const nfs::WindowGetArgs& args);

}  // namespace rangefs

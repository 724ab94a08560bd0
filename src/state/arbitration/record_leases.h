#pragma once

// An advisory lock does not keep others from writing, so a record that is sent with its lock needs
// a lease to stay exact until the program reads it. Both functions require the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Returns false, and does nothing, unless `owner` has locked all of `range` and nobody waits.
bool try_lease_record(const ServerState& server, FileState& file, OwnerId owner, LockRange range);

/// Parks a change of `range` while another client has a lease on a part of it.
Status wait_for_record_leases(Compound& compound, FileState& file, LockRange range);

}  // namespace rangefs

#pragma once

// The move of locks from a client to the server. Requires the file's mutex.

#include <span>

#include "state/model/compound.h"
#include "wire/range_types.h"

namespace rangefs {

/// Whether `open` allows an extent of this mode, or an exclusive lock.
Status check_open_mode(const OpenState& open, bool is_exclusive);

/// Takes the parts of the locks that are in the client's delegated bytes. The rest is at the server
/// already, from a LOCK or from an earlier attempt. Returns the lock stateid of each owner.
NfsResult<std::vector<nfs::Stateid>> transfer_locks(ServerState& server, FileState& file,
                                                    Holder& holder, OpenState& open,
                                                    std::span<const nfs::OwnerLocks> owners);

}  // namespace rangefs

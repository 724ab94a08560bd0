#pragma once

// A server instance must assume that clients still cache every directory under its predecessor's
// leases, unless that has listed them in a LeasedDirectoriesRow. That row also says that no entry
// lease remains.

#include "state/model/server_state.h"

namespace rangefs {

/// Precondition: the server will send no further reply.
void record_leased_directories(ServerState& server);

/// Call at the start of an instance that has a predecessor.
void inherit_directory_leases(ServerState& server);

}  // namespace rangefs

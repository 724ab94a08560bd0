#pragma once

#include "state/server_state.h"

namespace rangefs {

/// Checks the file's recall, lock waiters and reservations no later than `deadline`. Requires the
/// file's mutex.
void schedule_file_check(ServerState& server, FileState& file, LeaseTime deadline);

}  // namespace rangefs

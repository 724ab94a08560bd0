#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Ends the state that a dead process has in the group of `core` and in the groups of `proof`. A
/// lock in one group may guard a write that is still on its way to another, so no group releases
/// anything until all have fenced the process. After a failure the state lasts until its lease
/// ends.
void release_dead_client(CoreState& core, ProcessExitProof proof);

}  // namespace rangefs::client

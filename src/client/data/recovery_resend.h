#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Makes all unstable writes stable after a restart, resending those that the server has lost, or
/// fences the client. Then calls `on_done`, unless the session ends first. Delegated ranges and
/// released locks are not reclaimed, so only the grace period keeps other clients from those bytes:
/// call it after the opens are reclaimed, and send RECLAIM_COMPLETE afterwards.
void restore_unstable_writes(CoreState& core, std::function<void()> on_done);

}  // namespace rangefs::client

#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Resends the unstable writes as stable ones unless every file is delegated, then calls `on_done`,
/// unless the session ends first. Delegated ranges and released locks are not reclaimed, so only
/// the grace period keeps other clients from those bytes: call it after the opens are reclaimed,
/// and send RECLAIM_COMPLETE afterwards.
void resend_range_writes(CoreState& core, std::function<void()> on_done);

}  // namespace rangefs::client

#pragma once

// The handoff in a callback's reply. Nothing acknowledges that reply, so the handoff stays
// unconfirmed until the client has repeated it in a HAND_OVER, which precedes every later request
// about the file's locks or ranges.

#include "client/model/file_state.h"

namespace rangefs::client {

/// Handles CB_HAND_OVER, and appends its result to `writer`. Idempotent.
void hand_over_file(CoreState& core, const nfs::CallbackHandOverArgs& args,
                    const std::vector<nfs::ReferringCallList>& referring_calls, XdrWriter& writer);

/// Returns true if a handoff is unconfirmed, and then makes sure that a HAND_OVER is on its way.
bool confirm_handoff(CoreState& core, FileState& file);

}  // namespace rangefs::client

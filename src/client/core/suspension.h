#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// See `Client::prepare_for_suspend`. Acts on all cores of the client. Start it inside
/// `ClientCore::execute`.
void prepare_for_suspend(CoreState& core, Timeout timeout, Callback<void> callback);

}  // namespace rangefs::client

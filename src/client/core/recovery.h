#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Reclaims the client's state from a restarted server (RFC 8881 section 8.4.2).
void start_reclaim(CoreState& core);

}  // namespace rangefs::client

#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Drops what does not survive a restart of the server.
void erase_server_state(CoreState& core);

/// Reclaims the client's state from a restarted server (RFC 8881 section 8.4.2).
void start_reclaim(CoreState& core);

}  // namespace rangefs::client

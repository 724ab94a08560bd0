#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Executes and answers one call on the backchannel. `reader` is positioned after the message
/// prefix. Every operation is idempotent, so a retransmission is simply executed again. `writer` is
/// only a buffer to reuse.
void handle_callback(CoreState& core, uint32_t xid, XdrReader& reader, XdrWriter& writer);

}  // namespace rangefs::client

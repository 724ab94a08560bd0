#pragma once

// Decodes a COMPOUND, runs its operations and sends the reply.

#include "state/model/compound.h"

namespace rangefs {

/// Decodes the RPC call in `record` and executes it. `reader` is positioned after the prefix.
void handle_call(EventContext& context, const std::shared_ptr<Connection>& connection, uint32_t xid,
                 XdrReader& reader, size_t request_size);

/// Executes operations until the compound is suspended or finished. No mutex may be held.
void run_compound(EventContext& context, const std::shared_ptr<Compound>& compound);

}  // namespace rangefs

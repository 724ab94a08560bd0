#pragma once

#include "state/model/server_state.h"

namespace rangefs {

/// For an event that holds whatever follows it in the log. Call it before the change. Stores
/// nothing if `line` is empty.
std::optional<AuditRecord> put_audit_line(ServerState& server, std::string line);

}  // namespace rangefs

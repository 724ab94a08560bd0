#pragma once

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

/// The command "revoke". Arguments: `client_id`; and `pid` and `wait_seconds` to end only the locks
/// of one process on a mount.
AdminResult revoke_locks(const ServerSlot& slot, const AdminRequest& request);

}  // namespace rangefs

#pragma once

#include "admin/admin_service.h"
#include "admin/server_slot.h"

namespace rangefs {

/// Registers the commands that inspect and change protocol state: clients, locks, delegations,
/// grace, contention, recall and revoke. `slot` must outlive the threads of `service`.
void add_state_commands(AdminService& service, const ServerSlot& slot);

}  // namespace rangefs

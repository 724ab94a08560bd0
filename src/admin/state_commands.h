#pragma once

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

using CommandRegistrar = std::function<void(const std::string& name, AdminAccess, AdminHandler)>;

/// Registers the commands that inspect and change protocol state: clients, locks, waits,
/// delegations, grace, contention, recall and revoke. `slot` must outlive their use.
void add_state_commands(const CommandRegistrar& register_command, const ServerSlot& slot);

}  // namespace rangefs

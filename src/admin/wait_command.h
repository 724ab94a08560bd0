#pragma once

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

/// The command "waits": who waits for whom, longest first. Arguments: `search`, whose words must
/// each occur in a row, in any letter case; and `limit`.
AdminResult list_waits(AttachedServer& attached, const AdminJson& arguments);

}  // namespace rangefs

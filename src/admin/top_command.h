#pragma once

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

/// `rangefs admin top`: watches the server for the argument "seconds", and lists the "limit"
/// clients, users and files that lead by "sort".
AdminResult report_top_activity(const ServerSlot& slot, const AdminRequest& request);

}  // namespace rangefs

#pragma once

// `rangefs admin fences` and `unfence`. See state/linux_compat/fences.h.

#include "admin/admin_request.h"
#include "admin/server_slot.h"

namespace rangefs {

AdminResult list_fences(AttachedServer& attached, const AdminJson& arguments);

/// Returns once the change is durable.
AdminResult clear_fence(const ServerSlot& slot, const AdminRequest& request);

}  // namespace rangefs

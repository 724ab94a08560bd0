#pragma once

#include <tl/expected.hpp>

#include "admin/server_slot.h"

namespace rangefs {

/// Waits until a restart or a failover would keep the change that `attached` has just made.
tl::expected<void, std::string> wait_until_durable(const ServerSlot& slot,
                                                   std::shared_ptr<AttachedServer> attached);

}  // namespace rangefs

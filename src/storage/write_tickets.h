#pragma once

// Tickets that precede all that `Store::queue_write` assigns. Any number of writes share each.

#include "storage/store_types.h"

namespace rangefs {

/// For a later write of a request whose first write was admitted. It waits only for buffer memory,
/// so the request takes one turn, as a single write of its size would.
inline constexpr WriteTicket kContinuationWriteTicket = 1;
/// For a write that a grace period waits for.
inline constexpr WriteTicket kRecoveryWriteTicket = 2;

}  // namespace rangefs

#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Restores the lost blocks of `range`, in the version at `position`, whose retained blocks are
/// readable again. Returns whether there were any. Locks the state.
bool restore_lost_blocks(AppliedState& state, FileId file_id, LogPosition position,
                         BlockRange range);

}  // namespace rangefs

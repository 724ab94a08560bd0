#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Erases the old versions that nothing is pinned at and that have an unreadable index node. For a
/// store without threads, in which no VersionEraser does it. Locks the state.
void erase_damaged_unused_versions(AppliedState& state);

/// See `LogStore::check_allocation`. Locks the state.
IoResult<std::vector<std::string>> check_allocation(AppliedState& state);

}  // namespace rangefs

#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// See `LogStore::check_allocation`. Locks the state.
IoResult<std::vector<std::string>> check_allocation(AppliedState& state);

}  // namespace rangefs

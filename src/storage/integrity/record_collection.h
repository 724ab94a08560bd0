#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Erases the retained records that no version refers to, also in files that are still damaged.
/// Reads the whole index of each file that has records. Locks the state.
void collect_unused_records(AppliedState& state);

}  // namespace rangefs

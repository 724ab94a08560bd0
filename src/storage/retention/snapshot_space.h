#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// See `SnapshotStore::measure_snapshots`. `view_position` is that of an open view, which stands
/// for the current files. Call without the state's mutex.
IoResult<std::vector<SnapshotSpace>> measure_snapshot_space(AppliedState& state,
                                                            LogPosition view_position,
                                                            absl::FunctionRef<bool()> may_continue);

}  // namespace rangefs

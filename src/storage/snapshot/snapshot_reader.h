#pragma once

#include "storage/snapshot/pinned_view.h"
#include "storage/snapshot_format.h"

namespace rangefs {

/// See `LogStore::create_snapshot`. It is at the applied position. The references must outlive it.
IoResult<std::unique_ptr<SnapshotReader>> create_snapshot_reader(AppliedState& state,
                                                                 Repairer& repairer,
                                                                 std::string_view manifest);

}  // namespace rangefs

#pragma once

// A restored etcd can name the former group of a reassigned volume. So every group stores the
// reassignments that it has seen, and corrects each map by them before it uses or writes it.

#include "cluster/volume_map.h"
#include "storage/recovery_store.h"

namespace rangefs {

/// Stores those of `map` that are later than the stored ones. Returns the position of the last row
/// that it puts, or 0.
LogPosition store_reassignments(RecoveryStore& store, const VolumeMap& map,
                                const std::string& root_group);

/// Calls `VolumeMap::restore_reassignment` for each stored one in the namespace of `root_group`.
void restore_reassignments(const RecoveryStore& store, VolumeMap& map,
                           const std::string& root_group);

}  // namespace rangefs

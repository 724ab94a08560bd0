#pragma once

#include "state/nfs_server.h"
#include "storage/log_store.h"

namespace rangefs {

/// A named snapshot has only this group's own directories above its volumes. So the store records
/// which permissions of the root group's applied to them at each log position.
///
/// Starts a period for each of `parents` that has none, and with `is_complete` ends the others.
/// Returns the periods that are open or include a named snapshot, and erases the rest.
std::vector<ParentPeriod> update_parent_history(LogStore& store, const VolumeParents& parents,
                                                bool is_complete);

/// The parents of the open periods: those that this group has applied last.
VolumeParents list_stored_parents(const LogStore& store);

}  // namespace rangefs

#pragma once

// Carries the root group's ParentRestrictions through the volume map to the groups below them, and
// their confirmations back. Performs no I/O.

#include "cluster/volume_map.h"
#include "state/nfs_server.h"

namespace rangefs {

/// For the root group: makes `restrictions` the map's pending parents, and keeps the confirmations
/// that they have. Returns the entries that this removes.
std::vector<PendingParent> replace_pending_parents(
    VolumeMap& map, const std::vector<ParentRestriction>& restrictions);

/// For the root group, after it has updated the parents of `map`, which was `previous` before.
/// `time_microseconds` keeps the versions from before and after a restore of etcd apart.
void update_parents_version(VolumeMap& map, const VolumeMap& previous, uint64_t time_microseconds);

/// Whether `map` has older parents than those of `applied_version`.
bool has_outdated_parents(const VolumeMap& map, uint64_t applied_version);

/// What a group other than the root group enforces under `map`, if it has applied `applied_parents`
/// last, and `applied_version` at the highest. A map that release 0.5.0 has written can be older or
/// newer than that version, so both its parents and the applied ones are enforced.
VolumeParents select_enforced_parents(const VolumeMap& map, uint64_t applied_version,
                                      VolumeParents applied_parents);

/// For another group's primary, which enforces `applied_map`.
void confirm_pending_parents(VolumeMap& map, const VolumeMap& applied_map,
                             const std::string& group);

/// The groups with a volume below `parent` that have yet to confirm it.
std::set<std::string> list_unconfirmed_groups(const VolumeMap& map, const PendingParent& parent,
                                              const std::string& root_group);

/// The map's parents and its pending ones.
VolumeParents list_enforced_parents(const VolumeMap& map);

/// For each volume that `group` is adding: the topmost directory of its path that leads to none of
/// the group's active volumes. Only a map in which a volume is active is sure to have its parents.
std::set<std::string> list_withheld_paths(const VolumeMap& map, const std::string& group);

/// Unless `map.has_room()`, removes the unconfirmed pending parents that would add ACL entries, and
/// returns their IDs.
std::vector<uint64_t> remove_oversized_parents(VolumeMap& map);

}  // namespace rangefs

#pragma once

#include "cluster/volume_map.h"
#include "state/model/server_options.h"

namespace rangefs {

/// Creates the directory at `volume.path` with ID `stored_volume_id`, and its missing parents.
/// Replaces an empty directory without a quota. Keeps an existing volume root, also an empty one,
/// unless it is `unused_root_id`. Fails if the path holds anything else. The result is durable with
/// the store's last position.
ClusterResult<> create_volume_directory(Store& store, const VolumeEntry& volume,
                                        uint32_t stored_volume_id, FileId unused_root_id = 0);

/// For a group other than the root group, whose directories above a volume add to the root group's
/// permissions. Fails if a user could deny access to the new volume at `path` through one of them.
ClusterResult<> check_own_parents(const Store& store, const std::string& path);

/// The metadata of the file at the normalized `path`.
StoreResult<FileMetadata> lookup_volume_path(const Store& store, const std::string& path);

/// Creates the referral of an active volume in a store that predates it. A file or a directory with
/// data that occupies the path is renamed to NAME.displaced-FILE_ID.
ClusterResult<> restore_referral(Store& store, const VolumeEntry& volume);

/// The value for `map.parents`. `store` is the root group's.
std::map<std::string, FileSecurity> list_private_parents(const Store& store, const VolumeMap& map);

/// `store` is that of `group`, which is not the root group. `lost_groups` has, by path, the groups
/// of the volumes that the store knows and that are not active in `map`.
AbandonedVolumes find_abandoned_volumes(const Store& store, const VolumeMap& map,
                                        const std::map<std::string, std::string>& lost_groups,
                                        const std::string& group);

/// The referrals that `root_group` serves.
std::vector<RemoteVolume> list_remote_volumes(const VolumeMap& map, const std::string& root_group);

}  // namespace rangefs

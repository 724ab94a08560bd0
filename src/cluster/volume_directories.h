#pragma once

#include "cluster/volume_map.h"
#include "state/model/server_options.h"

namespace rangefs {

/// Creates the directory at `volume.path` with ID `stored_volume_id`, and its missing parents.
/// Replaces an empty directory, and keeps an existing volume root with data. Fails if the path
/// holds anything else. The result is durable with the store's last position.
ClusterResult<> create_volume_directory(Store& store, const VolumeEntry& volume,
                                        uint32_t stored_volume_id);

/// The metadata of the file at the normalized `path`.
StoreResult<FileMetadata> lookup_volume_path(const Store& store, const std::string& path);

/// Creates the referral of an active volume in a store that predates it. A file or a directory with
/// data that occupies the path is renamed to NAME.displaced-FILE_ID.
ClusterResult<> restore_referral(Store& store, const VolumeEntry& volume);

/// The value for `map.parents`. `store` is the root group's.
std::map<std::string, FileSecurity> list_private_parents(const Store& store, const VolumeMap& map);

/// `store` is that of `group`, which is not the root group.
AbandonedVolumes find_abandoned_volumes(const Store& store, const VolumeMap& map,
                                        const std::string& group);

/// The referrals that `root_group` serves.
std::vector<RemoteVolume> list_remote_volumes(const VolumeMap& map, const std::string& root_group);

}  // namespace rangefs

#pragma once

#include "cluster/volume_map.h"
#include "state/model/server_options.h"

namespace rangefs {

/// Creates the directory at `volume.path` with ID `stored_volume_id`, and its missing parents.
/// Replaces an empty directory, and keeps an existing volume root with data. Fails if the path
/// holds anything else. The result is durable with the store's last position.
ClusterResult<> create_volume_directory(Store& store, const VolumeEntry& volume,
                                        uint32_t stored_volume_id);

/// The referrals that `root_group` serves.
std::vector<RemoteVolume> list_remote_volumes(const VolumeMap& map, const std::string& root_group);

}  // namespace rangefs

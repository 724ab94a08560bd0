#include "cluster/volume_directories.h"

#include <fmt/format.h>

#include "net/address.h"
#include "state/model/result.h"

namespace rangefs {
namespace {

/// A universal address, without the port if that is 2049 (RFC 8881 section 11.16).
std::string format_server(const Endpoint& endpoint) {
  if (endpoint.port == kNfsPort) return endpoint.host;
  return fmt::format("{}.{}.{}", endpoint.host, endpoint.port >> 8, endpoint.port & 0xff);
}

StoreResult<FileId> find_or_create_directory(Store& store, FileId parent_id,
                                             const std::string& name, const NewFile& directory) {
  const auto existing = store.lookup_name(parent_id, name).and_then([&](FileId file_id) {
    return store.get_metadata(file_id);
  });
  if (existing) {
    if (existing->type != FileType::kDirectory) {
      return tl::make_unexpected(StoreError::kNotDirectory);
    }
    if (existing->volume_id == directory.volume_id.value_or(0)) return existing->file_id;
    const auto removed = store.remove_entry(parent_id, name);
    // The root of a volume with data is adopted, so that a lost map can be entered again.
    const bool is_volume_root = existing->volume_id != 0 && directory.volume_id &&
                                (*directory.volume_id & kReferralVolumeFlag) == 0;
    if (!removed && removed.error() == StoreError::kNotEmpty && is_volume_root) {
      return existing->file_id;
    }
    if (!removed) return tl::make_unexpected(removed.error());
  }
  return store.create_file(parent_id, name, directory).map([](const CreatedFile& file) {
    return file.metadata.file_id;
  });
}

}  // namespace

ClusterResult<> create_volume_directory(Store& store, const VolumeEntry& volume,
                                        uint32_t stored_volume_id) {
  const NewFile parent{.type = FileType::kDirectory, .metadata = {.mode = 0755}};
  const NewFile root{.type = FileType::kDirectory,
                     .metadata = {.mode = volume.mode, .uid = volume.uid, .gid = volume.gid},
                     .volume_id = stored_volume_id};
  FileId directory_id = kRootFileId;
  std::string path;
  for (const std::string& name : split_volume_path(volume.path)) {
    path += "/" + name;
    const auto child_id =
        find_or_create_directory(store, directory_id, name, path == volume.path ? root : parent);
    if (child_id) {
      directory_id = *child_id;
    } else if (child_id.error() == StoreError::kNotEmpty ||
               child_id.error() == StoreError::kNotDirectory) {
      return tl::make_unexpected(fmt::format("\"{}\" exists and is not an empty directory", path));
    } else {
      return tl::make_unexpected(fmt::format("creating \"{}\" failed with {}", path,
                                             nfs::format_status(convert_error(child_id.error()))));
    }
  }
  return {};
}

std::vector<RemoteVolume> list_remote_volumes(const VolumeMap& map, const std::string& root_group) {
  std::vector<RemoteVolume> remote_volumes;
  for (const VolumeEntry& volume : map.volumes) {
    const auto group = map.groups.find(volume.group);
    if (volume.group == root_group || volume.state < VolumeState::kLinking ||
        group == map.groups.end()) {
      continue;
    }
    const std::vector<std::string> path = split_volume_path(volume.path);
    RemoteVolume& remote =
        remote_volumes.emplace_back(RemoteVolume{volume.id | kReferralVolumeFlag, path, path});
    for (const std::string& address : group->second.nfs_addresses) {
      if (const auto endpoint = parse_endpoint(address)) {
        remote.servers.push_back(format_server(*endpoint));
      }
    }
  }
  return remote_volumes;
}

}  // namespace rangefs

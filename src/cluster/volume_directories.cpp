#include "cluster/volume_directories.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "net/address.h"
#include "state/authorization/authorizer.h"
#include "state/model/result.h"
#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// A universal address, without the port if that is 2049 (RFC 8881 section 11.16).
std::string format_server(const Endpoint& endpoint) {
  if (endpoint.port == kNfsPort) return endpoint.host;
  const bool is_host_name = endpoint.host.find(':') == std::string::npos &&
                            endpoint.host.find_first_not_of("0123456789.") != std::string::npos;
  if (is_host_name) return format_endpoint(endpoint);
  return fmt::format("{}.{}.{}", endpoint.host, endpoint.port >> 8, endpoint.port & 0xff);
}

bool has_quota(const Store& store, FileId directory_id) {
  return store.find_row<TreeQuotaRow>({directory_id}).has_value();
}

/// Empties `directory_id` if it holds only what failed additions of volumes have left: empty volume
/// roots and their parents.
void remove_unused_volume_roots(Store& store, FileId directory_id) {
  constexpr size_t kMaxEntryCount = VolumeMap::kMaxVolumeCount;
  std::vector<FileId> pending_ids{directory_id};
  std::vector<std::pair<FileId, std::string>> links;
  for (size_t index = 0; index < pending_ids.size(); ++index) {
    const auto file = store.get_metadata(pending_ids[index]);
    if (!file || file->type != FileType::kDirectory || is_referral(*file) ||
        has_quota(store, file->file_id)) {
      return;
    }
    const auto entries = store.list_directory(file->file_id, 0, kMaxEntryCount);
    if (!entries || entries->empty() != (file->volume_id != 0) ||
        links.size() + entries->size() >= kMaxEntryCount) {
      return;
    }
    for (const StoredEntry& entry : *entries) {
      pending_ids.push_back(entry.file_id);
      links.emplace_back(file->file_id, entry.name);
    }
  }
  while (!links.empty() && store.remove_entry(links.back().first, links.back().second)) {
    links.pop_back();
  }
}

/// Fails with kQuotaExceeded instead of ending a directory's quota.
StoreResult<FileId> find_or_create_directory(Store& store, FileId parent_id,
                                             const std::string& name, const NewFile& directory,
                                             FileId unused_root_id) {
  const auto existing = store.lookup_name(parent_id, name).and_then([&](FileId file_id) {
    return store.get_metadata(file_id);
  });
  if (existing) {
    if (existing->type != FileType::kDirectory) {
      return tl::make_unexpected(StoreError::kNotDirectory);
    }
    if (existing->volume_id == directory.volume_id.value_or(0)) return existing->file_id;
    // The root of a volume is adopted, so that a lost map can be entered again.
    const bool is_volume_root = existing->volume_id != 0 && !is_referral(*existing) &&
                                directory.volume_id &&
                                (*directory.volume_id & kReferralVolumeFlag) == 0;
    const bool is_limited = has_quota(store, existing->file_id);
    if (is_volume_root && (existing->file_id != unused_root_id || is_limited)) {
      return existing->file_id;
    }
    if (is_limited) return tl::make_unexpected(StoreError::kQuotaExceeded);
    if (directory.volume_id) remove_unused_volume_roots(store, existing->file_id);
    const auto removed = store.remove_entry(parent_id, name);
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
                                        uint32_t stored_volume_id, FileId unused_root_id) {
  const NewFile parent{
      .type = FileType::kDirectory, .metadata = {.mode = 0755}, .ignores_quotas = true};
  const NewFile root{.type = FileType::kDirectory,
                     .metadata = {.mode = volume.mode, .uid = volume.uid, .gid = volume.gid},
                     .volume_id = stored_volume_id,
                     .ignores_quotas = true};
  FileId directory_id = kRootFileId;
  std::string path;
  for (const std::string& name : split_volume_path(volume.path)) {
    path += "/" + name;
    const auto child_id = find_or_create_directory(
        store, directory_id, name, path == volume.path ? root : parent, unused_root_id);
    if (child_id) {
      directory_id = *child_id;
    } else if (child_id.error() == StoreError::kNotEmpty ||
               child_id.error() == StoreError::kNotDirectory) {
      return tl::make_unexpected(fmt::format("\"{}\" exists and is not an empty directory", path));
    } else if (child_id.error() == StoreError::kQuotaExceeded) {
      return tl::make_unexpected(fmt::format(
          "\"{}\" has a quota, which would end; remove it, and set it on the new volume", path));
    } else {
      return tl::make_unexpected(fmt::format("creating \"{}\" failed with {}", path,
                                             nfs::format_status(convert_error(child_id.error()))));
    }
  }
  return {};
}

ClusterResult<> check_own_parents(const Store& store, const std::string& path) {
  if (const auto root = lookup_volume_path(store, path); root && root->volume_id != 0) return {};
  std::string parent_path = "/";
  for (const std::string& name : split_volume_path(path)) {
    const auto parent = lookup_volume_path(store, parent_path);
    if (!parent || parent->type != FileType::kDirectory || parent->volume_id != 0) break;
    if (parent->uid != 0 || !is_searchable_by_all(get_security(*parent))) {
      return tl::make_unexpected(
          fmt::format("its own directory \"{}\" must belong to root and be searchable by all; "
                      "connect to that group directly, and change or remove the directory",
                      parent_path));
    }
    parent_path += name + "/";
  }
  return {};
}

StoreResult<FileMetadata> lookup_volume_path(const Store& store, const std::string& path) {
  StoreResult<FileId> file_id = kRootFileId;
  for (const std::string& name : split_volume_path(path)) {
    file_id = store.lookup_name(*file_id, name);
    if (!file_id) return tl::make_unexpected(file_id.error());
  }
  return store.get_metadata(*file_id);
}

ClusterResult<> restore_referral(Store& store, const VolumeEntry& volume) {
  FileId parent_id = kRootFileId;
  std::string path;
  for (const std::string& name : split_volume_path(volume.path)) {
    path += "/" + name;
    const auto file = lookup_volume_path(store, path);
    if (!file) break;
    if (file->type == FileType::kDirectory && path != volume.path) {
      parent_id = file->file_id;
      continue;
    }
    if (const auto entries = store.list_directory(file->file_id, 0, 1);
        entries && entries->empty() && file->type == FileType::kDirectory &&
        !has_quota(store, file->file_id)) {
      break;
    }
    const std::string new_name = fmt::format("{}.displaced-{}", name, file->file_id);
    if (!store.lookup_name(parent_id, new_name) &&
        store.rename_entry(parent_id, name, parent_id, new_name)) {
      spdlog::warn("renamed {} to {}, because group {} holds the volume {}", path, new_name,
                   volume.group, volume.path);
    }
    break;
  }
  return create_volume_directory(store, volume, volume.id | kReferralVolumeFlag);
}

std::map<std::string, FileSecurity> list_private_parents(const Store& store, const VolumeMap& map) {
  std::map<std::string, FileSecurity> parents;
  const auto add_parents = [&](const std::string& volume_path) {
    FileId directory_id = kRootFileId;
    std::string path;
    for (const std::string& name : split_volume_path(volume_path)) {
      const auto directory = store.get_metadata(directory_id);
      if (!directory || directory->type != FileType::kDirectory) break;
      if (const FileSecurity security = get_security(*directory);
          !Authorizer::is_public(security)) {
        parents[path.empty() ? "/" : path] = security;
      }
      path += "/" + name;
      directory_id = store.lookup_name(directory_id, name).value_or(0);
    }
  };
  for (const VolumeEntry& volume : map.volumes) add_parents(volume.path);
  for (const auto& [path, lost] : map.lost_volumes) add_parents(path);
  return parents;
}

AbandonedVolumes find_abandoned_volumes(const Store& store, const VolumeMap& map,
                                        const std::map<std::string, std::string>& lost_groups,
                                        const std::string& group) {
  AbandonedVolumes abandoned;
  std::vector<uint32_t> local_ids;
  const auto add_volume = [&](const std::string& path, const std::string& owner) {
    const auto root = lookup_volume_path(store, path);
    if (!root || root->volume_id == 0) return;
    if (owner == group) return local_ids.push_back(root->volume_id);
    abandoned.root_ids.insert(root->file_id);
    abandoned.volume_ids.insert(root->volume_id);
  };
  for (const VolumeEntry& volume : map.volumes) {
    if (volume.group == group || volume.state >= VolumeState::kLinking) {
      add_volume(volume.path, volume.group);
    }
  }
  for (const auto& [path, owner] : lost_groups) add_volume(path, owner);
  // IDs were assigned again after the loss of the map.
  for (const uint32_t volume_id : local_ids) abandoned.volume_ids.erase(volume_id);
  return abandoned;
}

std::vector<RemoteVolume> list_remote_volumes(const VolumeMap& map, const std::string& root_group) {
  std::vector<RemoteVolume> remote_volumes;
  for (const VolumeEntry& volume : map.volumes) {
    const auto group = map.groups.find(volume.group);
    if (volume.group == root_group || volume.state < VolumeState::kLinking ||
        group == map.groups.end() || group->second.nfs_addresses.empty()) {
      continue;
    }
    const std::vector<std::string> path = split_volume_path(volume.path);
    RemoteVolume& remote =
        remote_volumes.emplace_back(RemoteVolume{volume.id | kReferralVolumeFlag, path, path});
    remote.store_id = group->second.store_id;
    for (const std::string& address : group->second.nfs_addresses) {
      if (const auto endpoint = parse_endpoint(address)) {
        remote.servers.push_back(format_server(*endpoint));
      }
    }
  }
  return remote_volumes;
}

}  // namespace rangefs

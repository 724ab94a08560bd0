#include "cluster/volume_map.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/snapshot_directory.h"
#include "cluster/compressed_text.h"
#include "state/model/filehandles.h"

namespace rangefs {

// NOLINTNEXTLINE(performance-unnecessary-value-param): in the library's macro.
NLOHMANN_JSON_SERIALIZE_ENUM(VolumeState, {{VolumeState::kFailed, "failed"},
                                           {VolumeState::kCreating, "creating"},
                                           {VolumeState::kLinking, "linking"},
                                           {VolumeState::kActive, "active"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeEntry, id, path, group, uid, gid, mode, state, error)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupEntry, nfs_addresses, monitor_addresses,
                                                store_id)

// A server of 0.4.0 ignores "acl", and drops it when it writes the map. So "mode" allows no more.
// NOLINTNEXTLINE(misc-use-anonymous-namespace): found by argument-dependent lookup.
static void to_json(nlohmann::json& json, const FileSecurity& security) {
  json = {{"uid", security.uid}, {"gid", security.gid}, {"mode", get_narrowed_mode(security)}};
  if (security.acl) json["acl"] = security.acl.format_text();
}

// NOLINTNEXTLINE(misc-use-anonymous-namespace): found by argument-dependent lookup.
static void from_json(const nlohmann::json& json, FileSecurity& security) {
  security = {json.at("mode"), json.at("uid"), json.at("gid"),
              Acl::parse_text(json.value("acl", "")).value_or(Acl{})};
  security.mode |= security.acl.get_mode();
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PendingParent, id, path, security, confirmed_groups)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LostVolume, group, has_parents, former_groups)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeReassignment, group, version)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VolumeMap, last_volume_id, groups, volumes, parents,
                                   pending_parents, parents_version, min_parents_version,
                                   lost_volumes, reassignments)

namespace {

constexpr size_t kMaxPathSize = 1024;
/// Its "map" is the result of `compress_text` for "map_size" bytes of JSON.
constexpr int kCompressedVersion = 2;
/// Every member parses the map twice a second.
constexpr size_t kMaxTextSize = 8 << 20;

std::string format_map(const VolumeMap& map) {
  nlohmann::json json = map;
  json["version"] = VolumeMap::kFormatVersion;
  return json.dump();
}

/// Release 0.5.0 reads no compressed map, so only one that it could not replace either is.
ClusterResult<std::string> encode_map(const VolumeMap& map) {
  std::string text = format_map(map);
  if (text.size() <= kMaxEtcdValueSize) return text;
  return compress_text(text).map([&](const std::string& compressed) {
    return nlohmann::json{
        {"version", kCompressedVersion}, {"map", compressed}, {"map_size", text.size()}}
        .dump();
  });
}

bool is_inside(const std::string& path, const std::string& directory) {
  return path.starts_with(directory + "/");
}

}  // namespace

std::string format_volume_state(VolumeState state) {
  return nlohmann::json(state).get<std::string>();
}

void LostVolume::reassign_volume(const std::string& new_group) {
  former_groups.try_emplace(std::exchange(group, new_group), false);
  former_groups.erase(new_group);
}

const VolumeEntry* VolumeMap::find_volume(const std::string& path) const {
  const auto volume = std::find_if(volumes.begin(), volumes.end(),
                                   [&](const VolumeEntry& entry) { return entry.path == path; });
  return volume == volumes.end() ? nullptr : &*volume;
}

bool VolumeMap::has_active_volume(const std::string& path) const {
  const VolumeEntry* volume = find_volume(path);
  return volume != nullptr && volume->state == VolumeState::kActive;
}

bool VolumeMap::has_room() const {
  const std::string text = format_map(*this);
  if (text.size() > kMaxTextSize) return false;
  const auto compressed = compress_text(text);
  return compressed && compressed->size() <= kMaxEtcdValueSize / 2;
}

ClusterResult<> VolumeMap::check_lost_volumes(const VolumeEntry& volume) const {
  for (const auto& [path, lost] : lost_volumes) {
    if (path == volume.path && lost.group != volume.group) {
      if (!lost.former_groups.empty()) {
        std::vector<std::string> names;
        for (const auto& former_group : lost.former_groups) names.push_back(former_group.first);
        return tl::make_unexpected(
            fmt::format("its reassignment from the groups [{}] to \"{}\" is unfinished; pass "
                        "--reassign with the group whose files you want to keep",
                        fmt::join(names, ", "), lost.group));
      }
      return tl::make_unexpected(
          fmt::format("group \"{0}\" held it before etcd lost the volume map; pass --group {0}, or "
                      "--reassign to abandon the files there",
                      lost.group));
    }
    if (is_inside(path, volume.path) || is_inside(volume.path, path)) {
      return tl::make_unexpected(
          fmt::format("it overlaps the volume \"{}\", which group \"{}\" held before etcd lost the "
                      "volume map; volumes do not nest",
                      path, lost.group));
    }
  }
  return {};
}

std::vector<std::string> VolumeMap::list_serving_former_groups(const std::string& path) const {
  std::vector<std::string> names;
  if (const auto lost = lost_volumes.find(path); lost != lost_volumes.end()) {
    for (const auto& [name, refuses_copy] : lost->second.former_groups) {
      if (!refuses_copy) names.push_back(name);
    }
  }
  return names;
}

ClusterResult<> VolumeMap::add_volume(VolumeEntry volume) {
  const auto path = normalize_volume_path(volume.path);
  if (!path) return tl::make_unexpected(path.error());
  volume.path = *path;
  if (!groups.contains(volume.group)) {
    return tl::make_unexpected(
        fmt::format("group \"{}\" has not joined this namespace; start it with root_group set in "
                    "its group file",
                    volume.group));
  }
  std::erase_if(volumes, [&](const VolumeEntry& other) {
    return other.state == VolumeState::kFailed &&
           (other.path == volume.path || is_inside(other.path, volume.path) ||
            is_inside(volume.path, other.path));
  });
  for (VolumeEntry& other : volumes) {
    if (other.path == volume.path && other.group == volume.group) {
      volume.id = other.id;
      if (!other.error.empty()) other = std::move(volume);
      return {};
    }
    if (other.path == volume.path || is_inside(other.path, volume.path) ||
        is_inside(volume.path, other.path)) {
      return tl::make_unexpected(
          fmt::format("path \"{}\" overlaps the volume \"{}\" of group \"{}\"; volumes do not nest",
                      volume.path, other.path, other.group));
    }
  }
  if (volumes.size() >= kMaxVolumeCount) {
    return tl::make_unexpected(
        fmt::format("the namespace already has the maximum of {} volumes", kMaxVolumeCount));
  }
  if (!has_room()) {
    return tl::make_unexpected(
        "the volume map is too large for etcd; shorten the ACLs of the directories above volumes");
  }
  volume.id = ++last_volume_id;
  const auto position =
      std::partition_point(volumes.begin(), volumes.end(),
                           [&](const VolumeEntry& other) { return other.path < volume.path; });
  volumes.insert(position, std::move(volume));
  return {};
}

void VolumeMap::record_reassignment(const std::string& path, uint64_t time_microseconds) {
  const VolumeEntry* volume = find_volume(path);
  const auto lost = lost_volumes.find(path);
  if (volume == nullptr || lost == lost_volumes.end() || lost->second.former_groups.empty() ||
      lost->second.group != volume->group) {
    return;
  }
  VolumeReassignment& reassignment = reassignments[path];
  reassignment = {volume->group, std::max(reassignment.version + 1, time_microseconds)};
}

void VolumeMap::restore_reassignment(const std::string& path,
                                     const VolumeReassignment& reassignment) {
  if (reassignments[path].version >= reassignment.version) return;
  reassignments[path] = reassignment;
  const VolumeEntry* volume = find_volume(path);
  if (volume != nullptr && volume->group == reassignment.group) return;
  const LostVolume previous{volume != nullptr ? volume->group : reassignment.group};
  lost_volumes.try_emplace(path, previous).first->second.reassign_volume(reassignment.group);
  std::erase_if(volumes, [&](const VolumeEntry& entry) { return entry.path == path; });
}

std::vector<std::string> split_volume_path(std::string_view path) {
  return absl::StrSplit(std::string{path}, '/', absl::SkipEmpty{});
}

ClusterResult<std::string> normalize_volume_path(std::string_view path) {
  const std::vector<std::string> names = split_volume_path(path);
  if (names.empty()) {
    return tl::make_unexpected(
        "the path of a volume must be below the root, such as /clients/east");
  }
  if (path.size() > kMaxPathSize || !is_valid_utf8(path)) {
    return tl::make_unexpected(
        fmt::format("the path of a volume must be UTF-8 of at most {} bytes", kMaxPathSize));
  }
  for (const std::string& name : names) {
    if (check_name(name) != Status::kOk || name == kSnapshotDirectoryName) {
      return tl::make_unexpected(
          fmt::format("path \"{}\" contains the invalid name \"{}\"", path, name));
    }
  }
  return fmt::format("/{}", fmt::join(names, "/"));
}

VolumeMapClient::VolumeMapClient(EtcdOptions options, const std::string& root_group,
                                 Duration timeout)
    : endpoint_count_(options.endpoints.size()),
      etcd_(std::move(options), timeout),
      key_("/namespaces/" + root_group) {}

ClusterResult<VolumeMap> VolumeMapClient::decode_map(const EtcdClient::Entry& entry) const {
  if (!entry) return VolumeMap{};
  try {
    auto json = nlohmann::json::parse(entry->value);
    if (json.at("version") == kCompressedVersion) {
      json =
          nlohmann::json::parse(decompress_text(json.at("map"), json.at("map_size")).value_or(""));
    }
    json.emplace("parents", nlohmann::json::object());         // Absent before version 0.4.0.
    json.emplace("pending_parents", nlohmann::json::array());  // Absent before version 0.5.0.
    json.emplace("lost_volumes", nlohmann::json::object());    // Likewise.
    json.emplace("parents_version", 0);                        // Absent up to version 0.5.0.
    json.emplace("min_parents_version", 0);                    // Likewise.
    json.emplace("reassignments", nlohmann::json::object());   // Likewise.
    if (json.at("version") == VolumeMap::kFormatVersion) return json.get<VolumeMap>();
    return tl::make_unexpected(
        fmt::format("etcd key {} has format version {}; this program reads version {}", key_,
                    json.at("version").dump(), VolumeMap::kFormatVersion));
  } catch (const nlohmann::json::exception& error) {
    return tl::make_unexpected(
        fmt::format("etcd key {} is not a volume map: {}", key_, error.what()));
  }
}

ClusterResult<EtcdClient::Entry> VolumeMapClient::read_entry() {
  auto entry = etcd_.get_entry(key_);
  for (size_t attempt = 1; !entry && attempt < endpoint_count_; ++attempt) {
    entry = etcd_.get_entry(key_);
  }
  return entry;
}

ClusterResult<VolumeMap> VolumeMapClient::read_map() {
  return read_entry().and_then(
      [this](const EtcdClient::Entry& entry) { return decode_map(entry); });
}

ClusterResult<VolumeMap> VolumeMapClient::update_map(
    const std::function<ClusterResult<>(VolumeMap&)>& change) {
  auto entry = read_entry();
  while (entry) {
    auto previous = decode_map(*entry);
    if (!previous) return previous;
    VolumeMap map = *previous;
    if (const auto result = change(map); !result) return tl::make_unexpected(result.error());
    if (map == *previous) return map;
    const auto desired = encode_map(map);
    if (!desired) return tl::make_unexpected(desired.error());
    entry = etcd_.compare_and_swap(key_, *entry, *desired);
    if (entry && *entry && (*entry)->value == *desired) return map;
  }
  return tl::make_unexpected(entry.error());
}

}  // namespace rangefs

#include "cluster/pending_parents.h"

#include <algorithm>

namespace rangefs {

std::vector<PendingParent> replace_pending_parents(
    VolumeMap& map, const std::vector<ParentRestriction>& restrictions) {
  std::vector<PendingParent> previous = std::exchange(map.pending_parents, {});
  for (const auto& [id, path, security] : restrictions) {
    PendingParent& parent = map.pending_parents.emplace_back(PendingParent{id, path, security});
    const auto published = std::ranges::find(previous, id, &PendingParent::id);
    if (published == previous.end()) continue;
    parent.confirmed_groups = published->confirmed_groups;
    previous.erase(published);
  }
  return previous;
}

std::vector<uint64_t> remove_oversized_parents(VolumeMap& map) {
  const auto is_growth = [&](const PendingParent& parent) {
    const auto current = map.parents.find(parent.path);
    return parent.confirmed_groups.empty() &&
           parent.security.acl.get_entries().size() >
               (current == map.parents.end() ? 0 : current->second.acl.get_entries().size());
  };
  std::vector<uint64_t> ids;
  if (std::ranges::none_of(map.pending_parents, is_growth) || map.has_room()) return ids;
  std::erase_if(map.pending_parents, [&](const PendingParent& parent) {
    if (is_growth(parent)) ids.push_back(parent.id);
    return is_growth(parent);
  });
  return ids;
}

void update_parents_version(VolumeMap& map, const VolumeMap& previous, uint64_t time_microseconds) {
  if (map.parents_version == 0 || map.parents_version < map.min_parents_version ||
      map.parents != previous.parents ||
      !std::ranges::equal(map.pending_parents, previous.pending_parents, {}, &PendingParent::id,
                          &PendingParent::id)) {
    map.parents_version =
        std::max({map.parents_version + 1, map.min_parents_version + 1, time_microseconds});
  }
}

bool has_outdated_parents(const VolumeMap& map, uint64_t applied_version) {
  return map.parents_version != 0 && map.parents_version < applied_version;
}

VolumeParents select_enforced_parents(const VolumeMap& map, uint64_t applied_version,
                                      VolumeParents applied_parents) {
  if (map.parents_version >= applied_version) return list_enforced_parents(map);
  if (has_outdated_parents(map, applied_version)) return applied_parents;
  for (const auto& parent : list_enforced_parents(map)) {
    const auto [first, end] = applied_parents.equal_range(parent.first);
    if (std::find(first, end, parent) == end) applied_parents.insert(parent);
  }
  return applied_parents;
}

void confirm_pending_parents(VolumeMap& map, const VolumeMap& applied_map,
                             const std::string& group) {
  for (PendingParent& parent : map.pending_parents) {
    if (std::ranges::count(applied_map.pending_parents, parent.id, &PendingParent::id) > 0) {
      parent.confirmed_groups.insert(group);
    }
  }
}

std::set<std::string> list_unconfirmed_groups(const VolumeMap& map, const PendingParent& parent,
                                              const std::string& root_group) {
  const std::string prefix = parent.path == "/" ? "/" : parent.path + "/";
  std::set<std::string> groups;
  for (const VolumeEntry& volume : map.volumes) {
    if (volume.state >= VolumeState::kLinking && volume.path.starts_with(prefix) &&
        volume.group != root_group && !parent.confirmed_groups.contains(volume.group)) {
      groups.insert(volume.group);
    }
  }
  for (const auto& [path, lost] : map.lost_volumes) {
    if (path.starts_with(prefix) && lost.group != root_group &&
        !parent.confirmed_groups.contains(lost.group)) {
      groups.insert(lost.group);
    }
  }
  return groups;
}

VolumeParents list_enforced_parents(const VolumeMap& map) {
  VolumeParents parents;
  for (const auto& [path, security] : map.parents) {
    parents.emplace(split_volume_path(path), security);
  }
  for (const PendingParent& parent : map.pending_parents) {
    parents.emplace(split_volume_path(parent.path), parent.security);
  }
  return parents;
}

std::set<std::string> list_withheld_paths(const VolumeMap& map, const std::string& group) {
  const auto leads_to_active_volume = [&](const std::string& path) {
    return std::ranges::any_of(map.volumes, [&](const VolumeEntry& volume) {
      return volume.group == group && volume.state == VolumeState::kActive &&
             volume.path.starts_with(path + "/");
    });
  };
  std::set<std::string> paths;
  for (const VolumeEntry& volume : map.volumes) {
    if (volume.group != group || !volume.is_pending()) continue;
    std::string path;
    for (const std::string& name : split_volume_path(volume.path)) {
      path += "/" + name;
      if (!leads_to_active_volume(path)) break;
    }
    paths.insert(std::move(path));
  }
  return paths;
}

}  // namespace rangefs

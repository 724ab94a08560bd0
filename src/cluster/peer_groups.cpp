#include "cluster/peer_groups.h"

#include "state/linux_compat/request_keys.h"

namespace rangefs {
namespace {

RowKey make_key(std::string_view path) { return {hash_bytes(path, 0)}; }

}  // namespace

PeerGroups::PeerGroups(RecoveryStore& store, std::string group, std::string root_group)
    : store_(store), group_(std::move(group)), root_group_(std::move(root_group)) {
  for (const auto& [key, row] : store_.list_rows<PeerVolumeRow>()) {
    if (row.root_group == root_group_ && row.group != group_) {
      rows_[row.path] = row;
    } else {
      store_.erase_row<PeerVolumeRow>(key);
    }
  }
  if (group_ != root_group_ && !rows_.contains("/")) {
    put_row({root_group_, "/", root_group_, /*was_active=*/true});
  }
}

void PeerGroups::apply_map(const VolumeMap& map) {
  const std::set<std::string> exchanging_groups = list_exchanging_groups();
  // A store that was restored from a backup has no rows.
  for (const auto& [path, lost] : map.lost_volumes) {
    if (lost.group != group_ && !rows_.contains(path)) {
      put_row({root_group_, path, lost.group, /*was_active=*/true,
               exchanging_groups.contains(lost.group)});
    }
  }
  for (const VolumeEntry& volume : map.volumes) {
    const auto stored = rows_.find(volume.path);
    const bool is_stored = stored != rows_.end();
    const bool is_linked = volume.state >= VolumeState::kLinking;
    if (is_linked && volume.group != group_) {
      put_row({root_group_, volume.path, volume.group,
               volume.state == VolumeState::kActive || (is_stored && stored->second.was_active),
               exchanging_groups.contains(volume.group)});
    } else if (is_stored && (is_linked || (volume.state == VolumeState::kFailed &&
                                           !stored->second.was_active))) {
      store_.erase_row<PeerVolumeRow>(make_key(volume.path));
      rows_.erase(stored);
    }
  }
}

void PeerGroups::record_fence_exchange(const std::string& group) {
  for (const auto& [path, row] : rows_) {
    if (row.group != group || row.exchanges_fences) continue;
    put_row({root_group_, path, group, row.was_active, /*exchanges_fences=*/true});
  }
}

std::set<std::string> PeerGroups::list_groups() const {
  std::set<std::string> groups;
  for (const auto& [path, row] : rows_) groups.insert(row.group);
  return groups;
}

std::set<std::string> PeerGroups::list_exchanging_groups() const {
  std::set<std::string> groups;
  for (const auto& [path, row] : rows_) {
    if (row.exchanges_fences) groups.insert(row.group);
  }
  return groups;
}

std::map<std::string, std::string> PeerGroups::list_lost_volumes(const VolumeMap& map) const {
  std::map<std::string, std::string> groups;
  for (const auto& [path, row] : rows_) {
    if (path != "/" && row.was_active && !map.has_active_volume(path)) groups[path] = row.group;
  }
  return groups;
}

void PeerGroups::put_row(const PeerVolumeRow& row) {
  if (std::exchange(rows_[row.path], row) == row) return;
  last_position_ = store_.put_row(make_key(row.path), row, /*starts_sync=*/true);
}

}  // namespace rangefs

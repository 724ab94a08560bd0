#include "cluster/volume_service.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "cluster/parent_history.h"
#include "cluster/pending_parents.h"
#include "cluster/reassignments.h"
#include "cluster/volume_directories.h"
#include "replication/membership/member_record.h"

namespace rangefs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};
constexpr std::chrono::milliseconds kPendingPollInterval{50};

std::string get_monitor_address(const VolumeServiceOptions& options, Endpoint monitor) {
  if (monitor.host == "0.0.0.0" || monitor.host == "::") {
    monitor.host = options.group.find_member(options.member_name)->address.host;
  }
  return format_endpoint(monitor);
}

bool has_pending_volume(const VolumeMap& map) {
  return std::ranges::any_of(map.volumes, &VolumeEntry::is_pending);
}

}  // namespace

VolumeService::VolumeService(VolumeServiceOptions options)
    : options_(std::move(options)),
      addresses_(options_.group.referral_addresses),
      fences_(options_.group, options_.has_lease),
      thread_(std::bind_front(&VolumeService::run_updates, this)) {}

void VolumeService::attach_server(NfsServer& server, LogStore& store) {
  const std::scoped_lock lock{mutex_};
  server_ = &server;
  store_ = &store;
  root_finder_.emplace(store);
  fences_.attach_server(server, store);
  pending_volume_ids_.clear();
  unused_root_ids_.clear();
  ++attachment_count_;
  is_map_current_ = false;
  apply_map();
  server_attached_.notify_all();
}

void VolumeService::detach_server() {
  const std::scoped_lock lock{mutex_};
  is_map_applied_ = false;
  server_ = nullptr;
  store_ = nullptr;
  root_finder_.reset();
  fences_.detach_server();
}

std::vector<std::string> VolumeService::list_local_paths() {
  const std::scoped_lock lock{mutex_};
  std::vector<std::string> paths;
  if (!map_) return paths;
  for (const VolumeEntry& volume : map_->volumes) {
    if (volume.group == options_.group.name && volume.state == VolumeState::kActive) {
      paths.push_back(volume.path);
    }
  }
  return paths;
}

std::vector<std::string> VolumeService::list_lost_volumes() {
  const std::scoped_lock lock{mutex_};
  if (!root_finder_ || !map_ || !is_map_current_) return {};
  return root_finder_->list_lost_volumes(*map_);
}

void VolumeService::run_updates(const std::stop_token& stop_token) {
  VolumeMapClient client{options_.group.etcd, options_.group.root_group};
  std::string logged_error;
  while (!stop_token.stop_requested()) {
    std::unique_lock lock{mutex_};
    const uint64_t attachment_count = attachment_count_;
    const bool is_map_current = is_map_current_;
    if (root_finder_) root_finder_->continue_walk();
    lock.unlock();
    // Serving waits for the map, but not for name resolution or a write to etcd.
    if (!is_map_current) {
      if (auto map = client.read_map()) publish_map(std::move(*map), attachment_count);
    }
    auto map = client.update_map(std::bind_front(&VolumeService::update_entries, this));
    const std::string error = map ? "" : map.error();
    if (std::exchange(logged_error, error) != error && !map) {
      spdlog::warn("the volume map was not updated: {}", error);
    }
    const bool is_pending = map && (has_pending_volume(*map) || !map->pending_parents.empty());
    if (map) publish_map(std::move(*map), attachment_count);
    lock.lock();
    server_attached_.wait_for(lock, stop_token,
                              is_pending || !is_map_current_ ? kPendingPollInterval : kPollInterval,
                              [&] { return attachment_count_ != attachment_count; });
  }
}

ClusterResult<> VolumeService::update_entries(VolumeMap& map) {
  const auto addresses = addresses_.list_addresses(options_.has_tls_certificate());
  GroupEntry& group = map.groups[options_.group.name];
  if (options_.monitor) {
    group.monitor_addresses[options_.member_name] =
        get_monitor_address(options_, *options_.monitor);
  } else {
    group.monitor_addresses.erase(options_.member_name);
  }
  const bool has_lease = options_.has_lease();
  const std::scoped_lock lock{mutex_};
  const bool is_primary = server_ != nullptr && has_lease;
  // Members' files differ during a rolling change of addresses, so the primary's prevails.
  if (group.nfs_addresses.empty() || (is_primary && !addresses.empty())) {
    group.nfs_addresses = addresses;
  }
  if (!is_primary) return {};
  group.store_id = format_store_id(*store_);
  std::erase_if(group.monitor_addresses, [&](const auto& entry) {
    return options_.group.find_member(entry.first) == nullptr;
  });
  restore_reassignments(*store_, map, options_.group.root_group);
  for (auto& [path, group_name] : find_lost_volumes(map)) {
    map.lost_volumes.try_emplace(path, LostVolume{std::move(group_name)});
  }
  for (VolumeEntry& volume : map.volumes) {
    check_active_volume(volume);
    advance_volume(map, volume);
    if (volume.state == VolumeState::kActive) map.lost_volumes.erase(volume.path);
  }
  if (is_root_group()) update_parents(map);
  confirm_applied_map(map);
  return {};
}

uint64_t VolumeService::get_applied_parents_version() const {
  return store_->find_row<ParentsVersionRow>({}).value_or(ParentsVersionRow{}).version;
}

void VolumeService::confirm_applied_map(VolumeMap& map) {
  const std::string& group = options_.group.name;
  const uint64_t applied_version = get_applied_parents_version();
  if (has_outdated_parents(map, applied_version)) {
    map.min_parents_version = std::max(map.min_parents_version, applied_version);
  }
  if (!map_ || !is_map_current_ || store_->get_durable_position() < creation_position_) return;
  if (!is_root_group() && !has_outdated_parents(*map_, applied_version)) {
    confirm_pending_parents(map, *map_, group);
  }
  if (BootClock::now() < visibility_time_) return;
  for (auto& [path, lost] : map.lost_volumes) {
    if (lost.former_groups.contains(group) &&
        std::ranges::count(map_->list_serving_former_groups(path), group) > 0) {
      lost.former_groups[group] = true;
    }
  }
}

std::map<std::string, std::string> VolumeService::find_lost_volumes(const VolumeMap& map) {
  // A peer's row prevails: this group keeps the files of a path that was reassigned.
  std::map<std::string, std::string> groups = fences_.list_lost_volumes(map);
  for (std::string& path : root_finder_->list_inactive_roots(map)) {
    groups.try_emplace(std::move(path), options_.group.name);
  }
  return groups;
}

void VolumeService::update_parents(VolumeMap& map) {
  const std::string& root_group = options_.group.name;
  const VolumeMap previous{.parents = map.parents, .pending_parents = map.pending_parents};
  // Before the store is read, so that a change that is made in between is in one of the two.
  const auto removed_parents = replace_pending_parents(map, server_->list_parent_restrictions());
  map.parents = list_private_parents(*store_, map);
  for (auto& [path, lost] : map.lost_volumes) lost.has_parents = true;
  for (const uint64_t id : remove_oversized_parents(map)) {
    spdlog::warn("an ACL above a volume was refused, because the volume map is too large for etcd");
    server_->refuse_parent_restriction(id);
  }
  update_parents_version(map, previous, absl::ToUnixMicros(absl::Now()));
  for (const PendingParent& parent : map.pending_parents) {
    if (!parent.confirmed_groups.empty() &&
        list_unconfirmed_groups(map, parent, root_group).empty()) {
      server_->confirm_parent_restriction(parent.id);
    }
  }
  for (const PendingParent& parent : removed_parents) {
    if (const auto groups = list_unconfirmed_groups(map, parent, root_group); !groups.empty()) {
      spdlog::warn(
          "the mode or owner of {} was not changed, because the groups [{}] with volumes below it "
          "did not confirm the change; each needs a primary of version 0.5.0 or later that reaches "
          "etcd",
          parent.path, fmt::join(groups, ", "));
    }
  }
}

/// Takes this group's step of a volume's creation. The state advances only after the directory is
/// durable, so a new primary either has the directory or repeats the step.
void VolumeService::advance_volume(VolumeMap& map, VolumeEntry& volume) {
  const bool creates_root =
      volume.state == VolumeState::kCreating && volume.group == options_.group.name;
  const bool creates_referral = volume.state == VolumeState::kLinking && is_root_group();
  if (!creates_root && !creates_referral) {
    pending_volume_ids_.erase(volume.path);
    return;
  }

  // Applying this state first withholds the new directories, or on the root group makes a
  // restriction of their parents wait.
  const VolumeEntry* applied = map_ ? map_->find_volume(volume.path) : nullptr;
  const bool is_applied = applied != nullptr && applied->state == volume.state;
  if (creates_root && (!is_applied || !root_finder_->is_complete())) return;
  // After the loss of the map, the store's roots keep IDs that the map assigns again.
  while (creates_root && root_finder_->has_other_root(volume.id, volume.path)) {
    volume.id = ++map.last_volume_id;
  }

  const uint32_t stored_id = volume.id | (creates_referral ? kReferralVolumeFlag : 0);
  if (pending_volume_ids_[volume.path] != stored_id) {
    if (map.lost_volumes.contains(volume.path)) unused_root_ids_.erase(volume.path);
    const auto previous = lookup_volume_path(*store_, volume.path);
    auto result = map.check_lost_volumes(volume);
    if (result && !is_root_group()) result = check_own_parents(*store_, volume.path);
    if (result) {
      result = create_volume_directory(*store_, volume, stored_id, unused_root_ids_[volume.path]);
    }
    if (!result) {
      volume.state = VolumeState::kFailed;
      volume.error = fmt::format("on group \"{}\": {}", options_.group.name, result.error());
      return;
    }
    if (const auto root = lookup_volume_path(*store_, volume.path); root && creates_root) {
      root_finder_->add_root(root->file_id);
      if (!previous || previous->file_id != root->file_id) {
        unused_root_ids_[volume.path] = root->file_id;
      }
    }
    pending_volume_ids_[volume.path] = stored_id;
    record_directory_change();
  }
  // An existing root is adopted as it is.
  if (const auto root = lookup_volume_path(*store_, volume.path); root && creates_root) {
    std::tie(volume.uid, volume.gid, volume.mode) = std::tie(root->uid, root->gid, root->mode);
  }
  if (is_applied && store_->get_durable_position() >= creation_position_ &&
      BootClock::now() >= visibility_time_) {
    volume.state = is_root_group() ? VolumeState::kActive : VolumeState::kLinking;
  }
}

void VolumeService::record_directory_change() {
  creation_position_ = store_->get_last_position();
  visibility_time_ = std::max(visibility_time_, server_->expire_directory_caches());
}

/// A store that was restored from a backup may predate an active volume. A missing referral is
/// created again. A missing root is only reported, so that lost files do not look like no files.
void VolumeService::check_active_volume(VolumeEntry& volume) {
  const bool is_local = volume.group == options_.group.name;
  if (volume.state != VolumeState::kActive || (!is_local && !is_root_group())) return;
  unused_root_ids_.erase(volume.path);
  const auto directory = lookup_volume_path(*store_, volume.path);
  if (directory && directory->volume_id != 0) root_finder_->add_root(directory->file_id);
  ClusterResult<> result;
  if (is_local && (!directory || directory->type != FileType::kDirectory)) {
    result = tl::unexpected<std::string>(
        "its root directory is missing; add-volume creates an empty one");
  } else if (!is_local &&
             (!directory || directory->volume_id != (volume.id | kReferralVolumeFlag))) {
    result = restore_referral(*store_, volume).map([this] { record_directory_change(); });
  }
  // Two groups check each volume, and each clears only its own error.
  const std::string prefix = fmt::format("on group \"{}\": ", options_.group.name);
  if (volume.error.empty() || volume.error.starts_with(prefix)) {
    volume.error = result ? "" : prefix + result.error();
  }
}

void VolumeService::publish_map(VolumeMap map, uint64_t attachment_count) {
  const auto root = map.groups.find(options_.group.root_group);
  if (options_.on_root_addresses && root != map.groups.end() &&
      !root->second.nfs_addresses.empty()) {
    std::exchange(options_.on_root_addresses, nullptr)(root->second.nfs_addresses);
  }
  const std::scoped_lock lock{mutex_};
  const bool is_current = attachment_count == attachment_count_;
  if (std::exchange(is_map_current_, is_current) == is_current && map == map_) return;
  map_ = std::move(map);
  apply_map();
}

VolumeParents VolumeService::store_parents(bool are_complete) {
  const uint64_t applied_version = get_applied_parents_version();
  VolumeParents parents =
      select_enforced_parents(*map_, applied_version, list_stored_parents(*store_));
  server_->set_parent_history(update_parent_history(*store_, parents, are_complete));
  // After the parents, so that a store with this version has them.
  if (map_->parents_version > applied_version) {
    creation_position_ =
        store_->put_row({}, ParentsVersionRow{map_->parents_version}, /*starts_sync=*/true);
  }
  return parents;
}

void VolumeService::apply_map() {
  if (server_ == nullptr || !map_) return;
  const std::string& root_group = options_.group.root_group;
  restore_reassignments(*store_, *map_, root_group);
  creation_position_ =
      std::max(creation_position_, store_reassignments(*store_, *map_, root_group));
  std::vector<std::vector<std::string>> local_paths;
  for (VolumeEntry& volume : map_->volumes) {
    check_active_volume(volume);
    if (volume.group == options_.group.name && volume.state >= VolumeState::kLinking) {
      local_paths.push_back(split_volume_path(volume.path));
    }
  }
  creation_position_ = std::max(creation_position_, fences_.apply_map(*map_));
  std::vector<std::vector<std::string>> lost_remote_paths;
  std::set<std::string> withheld_paths = list_withheld_paths(*map_, options_.group.name);
  bool are_parents_complete = true;
  const std::map<std::string, std::string> lost_groups = find_lost_volumes(*map_);
  for (const auto& [path, group] : lost_groups) {
    if (group == options_.group.name) {
      local_paths.push_back(split_volume_path(path));
      const auto lost = map_->lost_volumes.find(path);
      if (lost == map_->lost_volumes.end() || !lost->second.has_parents) {
        withheld_paths.insert(path);
        are_parents_complete = false;
      }
    } else if (is_root_group()) {
      lost_remote_paths.push_back(split_volume_path(path));
    }
  }
  server_->set_remote_volumes(is_root_group() ? list_remote_volumes(*map_, options_.group.name)
                                              : std::vector<RemoteVolume>{},
                              local_paths, std::move(lost_remote_paths));
  if (!is_root_group()) {
    // A path is withheld before its parents are dropped, and until they are set.
    withheld_paths_.insert(withheld_paths.begin(), withheld_paths.end());
    server_->set_withheld_paths(std::exchange(withheld_paths_, withheld_paths));
    server_->set_volume_parents(is_map_current_ ? std::optional{store_parents(are_parents_complete)}
                                                : std::nullopt);
    server_->set_withheld_paths(std::move(withheld_paths));
    const AbandonedVolumes abandoned =
        find_abandoned_volumes(*store_, *map_, lost_groups, options_.group.name);
    server_->set_abandoned_volumes(abandoned);
    if (std::exchange(abandoned_root_ids_, abandoned.root_ids) != abandoned.root_ids) {
      record_directory_change();
    }
  }
  server_->set_holds_namespace_root(is_root_group());
  is_map_applied_ = true;
}

}  // namespace rangefs

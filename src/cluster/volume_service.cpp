#include "cluster/volume_service.h"

#include <spdlog/spdlog.h>

#include "cluster/volume_directories.h"

namespace rangefs {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};
constexpr std::chrono::milliseconds kPendingPollInterval{50};

/// Linux follows only numeric referrals without further set-up.
ClusterResult<std::vector<std::string>> resolve_addresses(
    const std::vector<std::string>& addresses) {
  std::vector<std::string> numeric_addresses;
  for (const std::string& address : addresses) {
    const auto resolved = parse_endpoint(address).and_then(resolve_endpoint);
    if (!resolved) return tl::make_unexpected(resolved.error().message);
    numeric_addresses.push_back(format_endpoint(convert_to_endpoint(resolved->front())));
  }
  return numeric_addresses;
}

std::string get_monitor_address(const VolumeServiceOptions& options, Endpoint monitor) {
  if (monitor.host == "0.0.0.0" || monitor.host == "::") {
    monitor.host = options.group.find_member(options.member_name)->address.host;
  }
  return format_endpoint(monitor);
}

bool has_pending_volume(const VolumeMap& map) {
  return std::any_of(map.volumes.begin(), map.volumes.end(), [](const VolumeEntry& volume) {
    return volume.state == VolumeState::kCreating || volume.state == VolumeState::kLinking;
  });
}

}  // namespace

VolumeService::VolumeService(VolumeServiceOptions options)
    : options_(std::move(options)), thread_(std::bind_front(&VolumeService::run_updates, this)) {}

void VolumeService::attach_server(NfsServer& server, Store& store) {
  const std::scoped_lock lock{mutex_};
  server_ = &server;
  store_ = &store;
  creation_positions_.clear();
  if (options_.group.name == options_.group.root_group) {
    server.set_remote_volumes(list_remote_volumes(map_, options_.group.name));
  }
}

void VolumeService::detach_server() {
  const std::scoped_lock lock{mutex_};
  server_ = nullptr;
  store_ = nullptr;
}

void VolumeService::run_updates(const std::stop_token& stop_token) {
  VolumeMapClient client{options_.group.etcd, options_.group.root_group};
  std::condition_variable_any stop_condition;
  std::string logged_error;
  while (!stop_token.stop_requested()) {
    auto map = client.update_map(std::bind_front(&VolumeService::update_entries, this));
    const std::string error = map ? "" : map.error();
    if (std::exchange(logged_error, error) != error && !map) {
      spdlog::warn("the volume map was not updated: {}", error);
    }
    const bool is_pending = map && has_pending_volume(*map);
    if (map) publish_map(std::move(*map));
    std::unique_lock lock{mutex_};
    stop_condition.wait_for(lock, stop_token, is_pending ? kPendingPollInterval : kPollInterval,
                            [] { return false; });
  }
}

ClusterResult<> VolumeService::update_entries(VolumeMap& map) {
  if (nfs_addresses_.empty()) {
    auto addresses = resolve_addresses(options_.group.referral_addresses);
    if (!addresses) return tl::make_unexpected(addresses.error());
    nfs_addresses_ = std::move(*addresses);
  }
  GroupEntry& group = map.groups[options_.group.name];
  if (options_.monitor) {
    group.monitor_addresses[options_.member_name] =
        get_monitor_address(options_, *options_.monitor);
  } else {
    group.monitor_addresses.erase(options_.member_name);
  }
  const std::scoped_lock lock{mutex_};
  // Members' files differ during a rolling change of addresses, so the primary's prevails.
  if (group.nfs_addresses.empty() || server_ != nullptr) group.nfs_addresses = nfs_addresses_;
  if (server_ == nullptr) return {};
  std::erase_if(group.monitor_addresses, [&](const auto& entry) {
    return options_.group.find_member(entry.first) == nullptr;
  });
  for (VolumeEntry& volume : map.volumes) advance_volume(volume);
  return {};
}

/// Takes this group's step of a volume's creation. The state advances only after the directory is
/// durable, so a new primary either has the directory or repeats the step.
void VolumeService::advance_volume(VolumeEntry& volume) {
  const bool is_root_group = options_.group.name == options_.group.root_group;
  const bool creates_root =
      volume.state == VolumeState::kCreating && volume.group == options_.group.name;
  const bool creates_referral = volume.state == VolumeState::kLinking && is_root_group;
  if (!creates_root && !creates_referral) return;

  const uint32_t stored_id = volume.id | (creates_referral ? kReferralVolumeFlag : 0);
  if (!creation_positions_.contains(stored_id)) {
    if (const auto result = create_volume_directory(*store_, volume, stored_id); !result) {
      volume.state = VolumeState::kFailed;
      volume.error = fmt::format("on group \"{}\": {}", options_.group.name, result.error());
      return;
    }
    creation_positions_[stored_id] = store_->get_last_position();
    visibility_time_ = std::max(visibility_time_, server_->expire_directory_caches());
  }
  if (store_->get_durable_position() >= creation_positions_[stored_id] &&
      BootClock::now() >= visibility_time_) {
    volume.state = is_root_group ? VolumeState::kActive : VolumeState::kLinking;
  }
}

void VolumeService::publish_map(VolumeMap map) {
  const auto root = map.groups.find(options_.group.root_group);
  if (options_.on_root_addresses && root != map.groups.end()) {
    std::exchange(options_.on_root_addresses, nullptr)(root->second.nfs_addresses);
  }
  const std::scoped_lock lock{mutex_};
  if (map == map_) return;
  map_ = std::move(map);
  if (server_ != nullptr && options_.group.name == options_.group.root_group) {
    server_->set_remote_volumes(list_remote_volumes(map_, options_.group.name));
  }
}

}  // namespace rangefs

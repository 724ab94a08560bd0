#include "cluster/fence_service.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/periodic_thread.h"
#include "cluster/compressed_text.h"
#include "storage/io_error.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LeaseNotice, id, mount_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(GroupFences, version, fence_ids, applied_versions,
                                                lease_notices, applied_notice_ids, part_hashes)

namespace {

constexpr std::chrono::seconds kEtcdTimeout{1};
constexpr std::chrono::milliseconds kPollInterval{250};
constexpr std::chrono::milliseconds kPendingPollInterval{50};
/// Each write adds a revision to etcd, so a notice gets there only if the direct call has failed.
constexpr std::chrono::milliseconds kNoticePublicationDelay{500};
/// A group that would exceed it moves its list to FenceParts. The rest of the limit is for notices.
constexpr size_t kMaxTableSize = kMaxEtcdValueSize / 4 * 3;
/// With the root group's name, the key of the FenceTable.
constexpr const char* kKeyPrefix = "/client-fences/";

ClusterResult<FenceTable> decode_table(const EtcdClient::Entry& entry) try {
  if (!entry) return FenceTable{};
  auto json = nlohmann::json::parse(entry->value);
  for (auto& fences : json) {
    if (!fences.value("part_hashes", nlohmann::json::array()).empty()) fences.erase("fence_ids");
  }
  return json.get<FenceTable>();
} catch (const nlohmann::json::exception& error) {
  return tl::make_unexpected(error.what());
}

std::string encode_table(const FenceTable& table) {
  nlohmann::json json = table;
  for (auto& fences : json) {
    // Release 0.5.0 would confirm an empty list, but cannot read this table.
    if (!fences.at("part_hashes").empty()) fences["fence_ids"] = nullptr;
  }
  return json.dump();
}

/// The version of the fences of `owner` that `group` has stored, or 0.
uint64_t get_applied_version(const FenceTable& table, const std::string& group,
                             const std::string& owner) {
  if (!table.contains(group)) return 0;
  const auto& versions = table.at(group).applied_versions;
  return versions.contains(owner) ? versions.at(owner) : 0;
}

}  // namespace

FenceService::FenceService(const GroupConfig& group, std::function<bool()> has_lease)
    : group_(group.name),
      root_group_(group.root_group),
      has_lease_(std::move(has_lease)),
      drains_(group_, root_group_, MountKey{derive_mount_secret(group.secret)}, has_lease_),
      etcd_(group.etcd, kEtcdTimeout),
      maps_(group.etcd, group.root_group),
      thread_(start_periodic_thread([this] { return update_fences(); })) {}

void FenceService::attach_server(NfsServer& server, Store& store) {
  const std::scoped_lock lock{mutex_};
  server_ = &server;
  store_ = &store;
  drains_.attach_server(server, store);
}

void FenceService::detach_server() {
  const std::scoped_lock lock{mutex_};
  server_ = nullptr;
  store_ = nullptr;
  peers_.reset();
  imports_.clear();
  has_requested_former_hosts_ = false;
  notice_times_.clear();
  drains_.detach_server();
}

LogPosition FenceService::apply_map(const VolumeMap& map) {
  const std::scoped_lock lock{mutex_};
  if (server_ == nullptr) return 0;
  if (!peers_) peers_.emplace(*store_, group_, root_group_);
  peers_->apply_map(map);
  std::map<std::string, std::vector<std::string>> addresses;
  for (const auto& [name, group] : map.groups) addresses[name] = group.nfs_addresses;
  drains_.set_addresses(std::move(addresses));
  server_->set_has_peer_groups(has_peer_groups());
  return peers_->get_last_position();
}

std::map<std::string, std::string> FenceService::list_lost_volumes(const VolumeMap& map) {
  const std::scoped_lock lock{mutex_};
  if (!peers_) return {};
  return peers_->list_lost_volumes(map);
}

Duration FenceService::update_fences() {
  if (const std::scoped_lock lock{mutex_}; !has_peer_groups()) return kPollInterval;
  const ClusterResult<bool> is_pending = update_table();
  if (!std::exchange(has_failed_, !is_pending) && !is_pending) {
    spdlog::warn("the fences of kernel clients were not exchanged: {}", is_pending.error());
  }
  return is_pending.value_or(false) ? kPendingPollInterval : kPollInterval;
}

ClusterResult<bool> FenceService::update_table() {
  const std::string key = kKeyPrefix + root_group_;
  const auto entry = etcd_.get_entry(key);
  auto previous = entry.and_then(decode_table);
  if (!previous) return tl::make_unexpected(previous.error());
  RANGEFS_RETURN_IF_ERROR(parts_.read_parts(*previous));
  // After the read, so that a replaced primary cannot overwrite its successor's entry.
  if (!has_lease_()) return false;
  FenceTable table = *previous;
  deliver_notices(table);
  const bool is_pending = exchange_fences(table);
  if (table == *previous) return is_pending;
  GroupFences& own = table[group_];
  if (own.fence_ids.empty()) {
    own.part_hashes.clear();
  } else if (!own.part_hashes.empty() || encode_table(table).size() > kMaxTableSize) {
    RANGEFS_RETURN_IF_ERROR(parts_.write_parts(group_, own));
  }
  // The next update repeats this one if another group has changed the table.
  return etcd_.compare_and_swap(key, *entry, encode_table(table))
      .map([](const EtcdClient::Entry& /*written*/) { return true; });
}

void FenceService::deliver_notices(const FenceTable& table) {
  std::unique_lock lock{mutex_};
  if (!peers_) return;
  const std::vector<LeaseNotice> notices = server_->list_lease_notices();
  auto previous_times = std::exchange(notice_times_, {});
  for (const LeaseNotice& notice : notices) {
    notice_times_[notice.id] =
        previous_times.try_emplace(notice.id, BootClock::now()).first->second;
  }
  if (notices.empty()) return drains_.send_notices({}, {});
  lock.unlock();
  // A mount can use a group that the applied map lacks.
  const auto map = maps_.read_map();
  if (!map) return;
  lock.lock();
  if (!peers_) return;
  std::set<std::string> groups = peers_->list_groups();
  for (const VolumeEntry& volume : map->volumes) {
    if (volume.state >= VolumeState::kLinking && volume.group != group_)
      groups.insert(volume.group);
  }
  drains_.send_notices(notices, groups);
  for (const LeaseNotice& notice : notices) {
    if (std::ranges::all_of(groups, [&](const std::string& group) {
          return table.contains(group) && table.at(group).applied_notice_ids.contains(notice.id);
        })) {
      server_->confirm_lease_notice(notice.id);
    }
  }
}

void FenceService::exchange_notices(FenceTable& table) {
  GroupFences& own = table[group_];
  std::set<uint64_t> applied_ids;
  for (const auto& [group, other] : table) {
    if (group == group_) continue;
    for (const LeaseNotice& notice : other.lease_notices) {
      if (!own.applied_notice_ids.contains(notice.id)) server_->apply_lease_notice(notice);
      applied_ids.insert(notice.id);
    }
  }
  // Removing an ID is not worth a write to etcd.
  if (!std::ranges::includes(own.applied_notice_ids, applied_ids)) {
    own.applied_notice_ids = std::move(applied_ids);
  }
  own.lease_notices = server_->list_lease_notices();
  std::erase_if(own.lease_notices, [&](const LeaseNotice& notice) {
    const auto entry = notice_times_.find(notice.id);
    return entry == notice_times_.end() ||
           BootClock::now() < entry->second + kNoticePublicationDelay;
  });
}

bool FenceService::exchange_fences(FenceTable& table) {
  const std::scoped_lock lock{mutex_};
  if (!has_peer_groups()) return false;
  GroupFences& own = table[group_];
  if (server_->needs_former_hosts() && !std::exchange(has_requested_former_hosts_, true)) {
    server_->restore_fences(own.fence_ids);
    drains_.request_former_hosts(group_ == root_group_ ? peers_->list_groups()
                                                       : std::set{root_group_});
  }
  bool is_import_pending = false;
  for (const auto& [group, other] : table) {
    if (group == group_) continue;
    Import& import = imports_[group];
    const uint64_t applied_version = get_applied_version(table, group, group_);
    if (!other.is_complete) {
      // Without an applied version, no fence is withdrawn.
      server_->import_fences(group, other.fence_ids, /*applied_version=*/0);
    } else if (import.version != other.version || import.applied_version != applied_version) {
      server_->import_fences(group, other.fence_ids, applied_version);
      if (import.version != other.version) import.position = store_->get_last_position();
      import = {other.version, applied_version, import.position};
    }
    if (store_->get_durable_position() >= import.position) {
      own.applied_versions[group] = import.version;
    } else {
      is_import_pending = true;
    }
    peers_->record_fence_exchange(group);
  }
  const std::set<std::string> exchanging_groups = peers_->list_exchanging_groups();
  std::vector<uint64_t> confirmed_versions;
  confirmed_versions.reserve(exchanging_groups.size());
  for (const std::string& group : exchanging_groups) {
    confirmed_versions.push_back(get_applied_version(table, group, group_));
  }
  server_->confirm_fences(confirmed_versions);
  FenceList fences = server_->get_own_fences();
  own.version = fences.version;
  own.fence_ids = std::move(fences.fence_ids);
  own.is_complete = true;
  drains_.add_peer_groups(exchanging_groups);
  exchange_notices(table);
  return is_import_pending || !fences.is_confirmed || !notice_times_.empty();
}

}  // namespace rangefs

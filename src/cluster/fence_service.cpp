#include "cluster/fence_service.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "base/periodic_thread.h"

namespace rangefs {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GroupFences, version, fence_ids, applied_versions)

namespace {

constexpr std::chrono::seconds kEtcdTimeout{1};
constexpr std::chrono::milliseconds kPollInterval{250};
constexpr std::chrono::milliseconds kPendingPollInterval{50};
/// With the root group's name, the key of the FenceTable.
constexpr const char* kKeyPrefix = "/client-fences/";

ClusterResult<FenceTable> decode_table(const EtcdClient::Entry& entry) try {
  return entry ? nlohmann::json::parse(entry->value).get<FenceTable>() : FenceTable{};
} catch (const nlohmann::json::exception& error) {
  return tl::make_unexpected(error.what());
}

}  // namespace

FenceService::FenceService(const GroupConfig& group, std::function<bool()> has_lease)
    : group_(group.name),
      root_group_(group.root_group),
      has_lease_(std::move(has_lease)),
      etcd_(group.etcd, kEtcdTimeout),
      thread_(start_periodic_thread([this] { return update_fences(); })) {}

void FenceService::attach_server(NfsServer& server, Store& store) {
  const std::scoped_lock lock{mutex_};
  server_ = &server;
  store_ = &store;
}

void FenceService::detach_server() {
  const std::scoped_lock lock{mutex_};
  server_ = nullptr;
  store_ = nullptr;
  peer_groups_.clear();
  imports_.clear();
}

void FenceService::apply_map(const VolumeMap& map) {
  const std::scoped_lock lock{mutex_};
  if (server_ == nullptr) return;
  peer_groups_ = {root_group_};
  for (const VolumeEntry& volume : map.volumes) {
    if (volume.state >= VolumeState::kLinking) peer_groups_.insert(volume.group);
  }
  peer_groups_.erase(group_);
  server_->set_has_peer_groups(!peer_groups_.empty());
}

Duration FenceService::update_fences() {
  if (const std::scoped_lock lock{mutex_}; peer_groups_.empty()) return kPollInterval;
  const ClusterResult<bool> is_pending = update_table();
  if (!std::exchange(has_failed_, !is_pending) && !is_pending) {
    spdlog::warn("the fences of kernel clients were not exchanged: {}", is_pending.error());
  }
  return is_pending.value_or(false) ? kPendingPollInterval : kPollInterval;
}

ClusterResult<bool> FenceService::update_table() {
  const std::string key = kKeyPrefix + root_group_;
  const auto entry = etcd_.get_entry(key);
  const auto previous = entry.and_then(decode_table);
  if (!previous) return tl::make_unexpected(previous.error());
  // After the read, so that a replaced primary cannot overwrite its successor's entry.
  if (!has_lease_()) return false;
  FenceTable table = *previous;
  const bool is_pending = exchange_fences(table);
  if (table == *previous) return is_pending;
  // The next update repeats this one if another group has changed the table.
  return etcd_.compare_and_swap(key, *entry, nlohmann::json(table).dump())
      .map([](const EtcdClient::Entry&) { return true; });
}

bool FenceService::exchange_fences(FenceTable& table) {
  const std::scoped_lock lock{mutex_};
  if (peer_groups_.empty()) return false;
  GroupFences& own = table[group_];
  std::vector<uint64_t> confirmed_versions;
  bool is_import_pending = false;
  for (const auto& [group, other] : table) {
    if (group == group_) continue;
    Import& import = imports_[group];
    if (std::exchange(import.version, other.version) != other.version) {
      server_->import_fences(group, other.fence_ids);
      import.position = store_->get_last_position();
    }
    if (store_->get_durable_position() >= import.position) {
      own.applied_versions[group] = import.version;
    } else {
      is_import_pending = true;
    }
    if (!peer_groups_.contains(group)) continue;
    const auto applied = other.applied_versions.find(group_);
    confirmed_versions.push_back(applied == other.applied_versions.end() ? 0 : applied->second);
  }
  server_->confirm_fences(confirmed_versions);
  FenceList fences = server_->get_own_fences();
  own.version = fences.version;
  own.fence_ids = std::move(fences.fence_ids);
  return is_import_pending || !fences.is_confirmed;
}

}  // namespace rangefs

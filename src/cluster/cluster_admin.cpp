#include "cluster/cluster_admin.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <future>
#include <thread>

#include "replication/transport/group_config.h"

namespace rangefs {
namespace {

/// A paused member accepts the connection and never answers.
constexpr std::chrono::seconds kProbeTimeout{5};
/// For all endpoints together. Unlike a member, a command does not repeat a failed request.
constexpr Duration kEtcdTimeout = std::chrono::seconds{15};
/// Outlasts a failover of the former group.
constexpr std::chrono::seconds kReassignmentTimeout{10};
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr const char* kWrongServerMessage =
    "another server answers at a member's --monitor address";
constexpr std::array kSummedGauges = {"clients",        "locks",           "delegations",
                                      "active_recalls", "overdue_recalls", "files_in_grace"};

template <typename T>
T get_or_throw(ClusterResult<T> result) {
  if (!result) throw std::runtime_error(result.error());
  return std::move(*result);
}

VolumeMapClient create_map_client(const GroupConfig& config) {
  const Duration timeout = kEtcdTimeout / std::ssize(config.etcd.endpoints);
  return {config.etcd, config.root_group,
          std::max<Duration>(timeout, VolumeMapClient::kDefaultTimeout)};
}

struct MemberProbe {
  std::string name;
  std::string monitor_address;
  std::shared_future<AdminResult> status;

  [[nodiscard]] bool is_wrong_server() const {
    return !status.get() && status.get().error() == kWrongServerMessage;
  }
  [[nodiscard]] bool is_primary() const {
    return status.get() && status.get()->contains("current") &&
           status.get()->value("state", "") != "suspended";
  }
};

/// Fails with kWrongServerMessage unless the server at `target` is that member of that group.
AdminResult request_status(const MonitorAddress& target, const std::string& group_name,
                           const std::string& member_name) {
  const auto call_command = [&](const char* command) {
    return call_admin_command(target, command, AdminJson::object(), {}, kProbeTimeout);
  };
  return call_command("group").and_then([&](const AdminJson& identity) -> AdminResult {
    if (identity.value("group", "") != group_name || identity.value("node", "") != member_name) {
      return tl::make_unexpected(kWrongServerMessage);
    }
    return call_command("status");
  });
}

/// Asks every member for its status, concurrently. The result is by group name.
std::map<std::string, std::vector<MemberProbe>> probe_members(const VolumeMap& map) {
  std::map<std::string, std::vector<MemberProbe>> probes;
  for (const auto& [group_name, group] : map.groups) {
    std::vector<MemberProbe>& members = probes[group_name];
    for (const auto& [name, address] : group.monitor_addresses) {
      members.push_back({name, address,
                         std::async(std::launch::async, request_status, MonitorAddress{address},
                                    group_name, name)});
    }
  }
  return probes;
}

const MemberProbe* find_primary(const std::vector<MemberProbe>& members) {
  const auto primary =
      std::find_if(members.begin(), members.end(), std::mem_fn(&MemberProbe::is_primary));
  return primary == members.end() ? nullptr : &*primary;
}

/// Whether no member of the group answers and no client needs it. The map keeps such a group.
bool is_retired(const VolumeMap& map, const std::string& root_group, const std::string& name,
                const std::vector<MemberProbe>& members) {
  const auto has_answered = [](const MemberProbe& member) {
    return member.status.get().has_value();
  };
  const auto is_on_group = [&](const VolumeEntry& volume) {
    return volume.group == name && volume.state != VolumeState::kFailed;
  };
  const auto may_be_on_group = [&](const auto& entry) {
    return entry.second.group == name ||
           std::ranges::count(map.list_serving_former_groups(entry.first), name) > 0;
  };
  return name != root_group && std::ranges::none_of(members, has_answered) &&
         std::ranges::none_of(map.volumes, is_on_group) &&
         std::ranges::none_of(map.lost_volumes, may_be_on_group);
}

AdminJson describe_group(const std::string& name, const std::vector<MemberProbe>& members) {
  const MemberProbe* primary = find_primary(members);
  const auto reachable_count =
      std::count_if(members.begin(), members.end(),
                    [](const MemberProbe& member) { return member.status.get().has_value(); });
  AdminJson row{{"group", name},
                {"primary", primary != nullptr ? primary->name : ""},
                {"reachable", fmt::format("{}/{}", reachable_count, members.size())}};
  for (const char* gauge : kSummedGauges) {
    row[gauge] = primary != nullptr ? primary->status.get()->at("current").at(gauge) : AdminJson{};
  }
  if (primary != nullptr) {
    row["problems"] = fmt::format(
        "{}",
        fmt::join(primary->status.get()->at("problems").get<std::vector<std::string>>(), "; "));
  } else if (std::ranges::any_of(members, &MemberProbe::is_wrong_server)) {
    row["problems"] = fmt::format("no primary answers; {}", kWrongServerMessage);
  } else {
    row["problems"] =
        members.empty() ? "no member has a monitoring listener (--monitor)" : "no primary answers";
  }
  return row;
}

}  // namespace

ClusterAdmin::ClusterAdmin(const std::filesystem::path& group_config)
    : ClusterAdmin(get_or_throw(load_group_config(group_config))) {}

ClusterAdmin::ClusterAdmin(const GroupConfig& config)
    : root_group_(config.root_group), client_(create_map_client(config)) {}

VolumeMap ClusterAdmin::read_map() { return get_or_throw(client_.read_map()); }

VolumeMap ClusterAdmin::enter_volume(const VolumeEntry& volume, Reassignment reassignment) {
  const TimePoint deadline = BootClock::now() + kReassignmentTimeout;
  while (true) {
    VolumeMap map = get_or_throw(client_.update_map([&](VolumeMap& changed) -> ClusterResult<> {
      if (const auto lost = changed.lost_volumes.find(volume.path);
          lost != changed.lost_volumes.end() && reassignment != Reassignment::kRefused) {
        lost->second.reassign_volume(volume.group);
        if (reassignment == Reassignment::kFormerGroupStopped) {
          for (auto& [name, refuses_copy] : lost->second.former_groups) refuses_copy = true;
        }
      }
      // A wrong argument must fail before a former group gives up its copy.
      VolumeMap extended = changed;
      if (auto added = extended.add_volume(volume); !added) return added;
      if (!changed.list_serving_former_groups(volume.path).empty()) {
        return changed.check_lost_volumes(volume);
      }
      changed = std::move(extended);
      changed.record_reassignment(volume.path, absl::ToUnixMicros(absl::Now()));
      return {};
    }));
    const std::vector<std::string> former_groups = map.list_serving_former_groups(volume.path);
    if (former_groups.empty()) return map;
    if (BootClock::now() >= deadline) {
      throw std::runtime_error(fmt::format(
          "volume \"{}\" was not added, because clients may still use its copy on the groups [{}]; "
          "repeat the command once each has a primary, newer than 0.5.0, that reaches etcd, or "
          "stop "
          "all their members and add --former-group-stopped",
          volume.path, fmt::join(former_groups, ", ")));
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

VolumeEntry ClusterAdmin::add_volume(VolumeEntry volume, Duration timeout,
                                     Reassignment reassignment) {
  const TimePoint deadline = BootClock::now() + timeout;
  volume.path = get_or_throw(normalize_volume_path(volume.path));
  const std::string& path = volume.path;
  VolumeMap map = enter_volume(volume, reassignment);
  while (true) {
    const VolumeEntry* entry = map.find_volume(path);
    if (entry == nullptr) {
      throw std::runtime_error(
          fmt::format("volume \"{}\" was replaced by a concurrent change", path));
    }
    if (entry->state == VolumeState::kActive) return *entry;
    if (entry->state == VolumeState::kFailed) {
      throw std::runtime_error(fmt::format("volume \"{}\" was not created {}", path, entry->error));
    }
    if (BootClock::now() >= deadline) {
      throw std::runtime_error(fmt::format(
          "volume \"{}\" waits for the primary of {}, and will be completed when that serves", path,
          entry->state == VolumeState::kCreating ? "group \"" + entry->group + "\""
                                                 : "the root group"));
    }
    std::this_thread::sleep_for(kPollInterval);
    map = read_map();
  }
}

AdminJson ClusterAdmin::describe_cluster() {
  const VolumeMap map = read_map();
  AdminJson result{{"ok", !map.groups.empty()}};
  for (const char* gauge : kSummedGauges) result[gauge] = 0;
  result["groups"] = AdminJson::array();
  result["volumes"] = AdminJson::array();
  for (const auto& [name, members] : probe_members(map)) {
    AdminJson row = describe_group(name, members);
    if (is_retired(map, root_group_, name, members)) {
      row["problems"] = row["problems"].get<std::string>() + " (ignored: the group has no volume)";
    } else if (!row["problems"].get<std::string>().empty()) {
      result["ok"] = false;
    }
    for (const char* gauge : kSummedGauges) {
      if (row[gauge].is_number()) {
        result[gauge] = result[gauge].get<int64_t>() + row[gauge].get<int64_t>();
      }
    }
    result["groups"].push_back(std::move(row));
  }
  for (const VolumeEntry& volume : map.volumes) {
    if (volume.state == VolumeState::kActive && !volume.error.empty()) result["ok"] = false;
    result["volumes"].push_back({{"path", volume.path},
                                 {"group", volume.group},
                                 {"state", format_volume_state(volume.state)},
                                 {"error", volume.error}});
  }
  return result;
}

NamedTargets ClusterAdmin::list_primaries() {
  NamedTargets targets;
  const VolumeMap map = read_map();
  for (const auto& [name, members] : probe_members(map)) {
    if (is_retired(map, root_group_, name, members)) continue;
    if (members.empty()) {
      throw std::runtime_error(
          fmt::format("no member of group \"{}\" has a monitoring listener (--monitor)", name));
    }
    const MemberProbe* primary = find_primary(members);
    const MemberProbe& member = primary != nullptr ? *primary : members.front();
    if (member.is_wrong_server()) {
      throw std::runtime_error(fmt::format("no primary of group \"{}\" answers; {} ({})", name,
                                           kWrongServerMessage, member.monitor_address));
    }
    targets.emplace_back(name + "/" + member.name, MonitorAddress{member.monitor_address});
  }
  if (targets.empty()) throw std::runtime_error("no group has joined this namespace");
  return targets;
}

AdminJson ClusterAdmin::list_scrape_targets() {
  AdminJson targets = AdminJson::array();
  const VolumeMap map = read_map();
  for (const auto& [group_name, group] : map.groups) {
    for (const auto& [name, address] : group.monitor_addresses) {
      targets.push_back({{"targets", AdminJson::array({address})},
                         {"labels", {{"group", group_name}, {"node", name}}}});
    }
  }
  return targets;
}

}  // namespace rangefs

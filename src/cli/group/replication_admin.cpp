#include "cli/group/replication_admin.h"

#include <fmt/format.h>

namespace rangefs {
namespace {

/// 0 only without any lag.
int64_t get_lag_milliseconds(Duration lag) {
  return std::chrono::ceil<std::chrono::milliseconds>(lag).count();
}

AdminJson describe_group(const GroupStatus& status) {
  AdminJson members = AdminJson::array();
  for (const MemberStatus& member : status.members) {
    const uint64_t index = member.tail.position - (member.tail.epoch << kEpochShift);
    members.push_back({{"name", member.name},
                       {"role", member.name == status.primary ? "primary" : "standby"},
                       {"reachable", member.is_reachable},
                       {"voter", member.is_voter},
                       {"in_sync", member.is_in_sync},
                       {"lag_milliseconds",
                        member.lag ? AdminJson(get_lag_milliseconds(*member.lag)) : AdminJson{}},
                       {"slow", member.is_slow},
                       {"log_position",
                        member.is_reachable ? fmt::format("{}:{}", member.tail.epoch, index) : ""},
                       {"protocol_version",
                        member.is_reachable ? AdminJson(member.protocol_version) : AdminJson{}},
                       {"catch_up", member.catch_up}});
  }
  AdminJson result = {{"group", status.group},        {"node", status.node},
                      {"epoch", status.epoch},        {"primary", status.primary},
                      {"serving", status.is_serving}, {"etcd_available", status.is_etcd_available}};
  result["commit"] = status.commits_on_majority ? "majority" : "all";
  if (!status.unavailability_reason.empty())
    result["unavailability_reason"] = status.unavailability_reason;
  const std::string& etcd_error = status.etcd_fault.empty() ? status.etcd_error : status.etcd_fault;
  if (!etcd_error.empty()) result["etcd_error"] = etcd_error;
  result["members"] = std::move(members);
  return result;
}

std::vector<MetricSample> collect_metrics(const GroupStatus& status) {
  std::vector<MetricSample> samples = {
      {"replication_epoch", "The group's epoch, which increases with each new primary.",
       static_cast<double>(status.epoch)},
      {"replication_serving", "1 if this member is the primary and holds its lease.",
       static_cast<double>(status.is_serving)},
      {"replication_etcd_available", "1 if this member can read and change the state in etcd.",
       static_cast<double>(status.is_etcd_available)}};
  for (const MemberStatus& member : status.members) {
    samples.push_back({"replication_in_sync",
                       "1 if the member could take over, and lags by at most 100 ms.",
                       static_cast<double>(member.is_in_sync),
                       {{"member", member.name}}});
  }
  for (const MemberStatus& member : status.members) {
    if (!member.lag) continue;
    samples.push_back({"replication_lag_seconds",
                       "For how long the member has lacked a committed entry.",
                       std::chrono::duration<double>(*member.lag).count(),
                       {{"member", member.name}}});
  }
  return samples;
}

std::optional<std::string> check_health(const GroupStatus& status) {
  if (!status.unavailability_reason.empty()) return status.unavailability_reason;
  if (!status.etcd_fault.empty()) return status.etcd_fault;
  for (const MemberStatus& member : status.members) {
    if (member.is_unsupported) return describe_unsupported_member(member.name);
    if (member.is_following) continue;
    const bool is_older = member.is_reachable && member.protocol_version < kProtocolVersion;
    return fmt::format("member {} is not in sync{}", member.name,
                       is_older ? "; it runs an earlier version, so upgrade it" : "");
  }
  return std::nullopt;
}

void add_warnings(const GroupStatus& status, Health& health) {
  if (!status.etcd_error.empty()) {
    health.warnings.push_back(fmt::format(
        "a failover needs etcd, which this member cannot reach ({})", status.etcd_error));
  }
  for (const MemberStatus& member : status.members) {
    if (member.is_voter && member.lag > kMaxInSyncLag) {
      health.warnings.push_back(fmt::format("member {} has lacked acknowledged writes for {} ms",
                                            member.name, get_lag_milliseconds(*member.lag)));
    }
    if (!member.is_slow) continue;
    health.warnings.push_back(fmt::format(
        "member {} is much slower than the others; check its network, disk and CPU", member.name));
  }
}

/// A serving primary reports its own disk as a single server does.
std::optional<std::string> check_disk_space(const GroupStatus& status) {
  std::vector<std::string> names;
  for (const MemberStatus& member : status.members) {
    if (member.is_out_of_space && !(status.is_serving && member.name == status.node)) {
      names.push_back(member.name);
    }
  }
  if (names.empty()) return std::nullopt;
  return fmt::format("the disk of member {} is full", fmt::join(names, ", "));
}

}  // namespace

void add_replication_admin(AdminService& admin, ReplicaNode& node) {
  admin.add_command("group", AdminAccess::kReadOnly, [&node](const AdminRequest&) -> AdminResult {
    return describe_group(node.get_status());
  });
  admin.add_command("switchover", AdminAccess::kPrivileged, [&node](const AdminRequest& request) {
    return node.switch_over(request.arguments.value("to", "")).map([](const std::string& primary) {
      return AdminJson{{"primary", primary}};
    });
  });
  admin.add_metrics([&node] { return collect_metrics(node.get_status()); });
  admin.add_health_check([&node] { return check_health(node.get_status()); });
  admin.add_health_check([&node] { return check_disk_space(node.get_status()); });
  admin.add_health_source([&node](Health& health) { add_warnings(node.get_status(), health); });
}

}  // namespace rangefs

#include "replication/core/switchover_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/core/in_sync_set.h"

namespace rangefs {
namespace {

// Then the stall is not one that all members share, and the standbys can serve without this disk.
bool is_disk_behind_standbys(const GroupView& view, const StandbyTable& standbys, TimePoint now) {
  return std::count_if(view.state->in_sync.begin(), view.state->in_sync.end(),
                       [&](const Replica& replica) {
                         return standbys.is_healthy(view, replica, now) &&
                                standbys.find_standby(replica)->acknowledged_position >
                                    view.disk.durable_position;
                       }) >= 2;
}

bool has_free_space(const GroupView& view, const std::string& name) {
  const auto peer = view.peers.find(name);
  return peer != view.peers.end() && !peer->second.disk.is_out_of_space;
}

// A full disk cannot follow the writes of a successor, which therefore needs another standby.
// Without one, a handover would end the reads and removals that a full primary still serves.
bool have_two_standbys_space(const GroupView& view, const StandbyTable& standbys, TimePoint now) {
  return std::ranges::count_if(view.state->in_sync, [&](const Replica& replica) {
           return standbys.is_healthy(view, replica, now) && has_free_space(view, replica.name);
         }) >= 2;
}

// Heartbeats can pass where batches do not, as on a link that drops large packets.
std::optional<std::string> find_starved_standby(const GroupView& view, const CommitTracker& commits,
                                                TimePoint now) {
  if (!commits.may_serve() || now - std::max(commits.get_commit_time(), view.resume_time) <
                                  view.options.timing.disk_timeout) {
    return std::nullopt;
  }
  std::optional<std::string> successor;
  size_t starved_count = 0;
  bool has_other_standby = false;  // That the successor reaches, even if this member does not.
  for (const std::string& name : view.members) {
    const Heartbeat* peer = view.find_reachable_peer(name, now);
    if (peer == nullptr || peer->disk.is_empty() || peer->disk.is_out_of_space ||
        peer->disk.durable_position < peer->disk.tail.position ||
        peer->disk.tail.position >= view.disk.durable_position) {
      continue;
    }
    ++starved_count;
    if (view.is_in_sync(name, peer->disk) && peer->is_disk_verified && peer->is_etcd_available) {
      successor = name;
      has_other_standby = peer->peer_round_trip != Duration::max();
    }
  }
  return starved_count >= 2 || has_other_standby ? successor : std::nullopt;
}

}  // namespace

tl::expected<std::string, std::string> select_successor(const GroupView& view,
                                                        const StandbyTable& standbys,
                                                        const std::string& name, TimePoint now) {
  if (std::string fault = view.etcd.describe_fault(); !fault.empty()) {
    return tl::make_unexpected(std::move(fault));
  }
  const auto has_etcd = [&](const Replica& replica) {
    const Heartbeat* peer = view.find_reachable_peer(replica.name, now);
    return peer != nullptr && peer->is_etcd_available;
  };
  // A standby of a later version than another could not serve.
  const auto get_rank = [&](const Replica& replica) {
    return std::tuple{-int64_t{view.get_protocol_version(replica.name)},
                      has_etcd(replica),
                      view.is_configured(replica.name),
                      has_free_space(view, replica.name),
                      !standbys.get_detector().is_standby_slow(replica.name),
                      standbys.find_standby(replica)->acknowledged_position};
  };
  const Replica* successor = nullptr;
  for (const Replica& replica : view.state->in_sync) {
    if ((name.empty() || name == replica.name) && standbys.is_healthy(view, replica, now) &&
        (successor == nullptr || get_rank(replica) > get_rank(*successor))) {
      successor = &replica;
    }
  }
  if (successor == nullptr) {
    return tl::make_unexpected(name.empty() ? "no standby is in sync"
                                            : fmt::format("{} is not an in-sync standby", name));
  }
  if (!has_etcd(*successor)) {
    return tl::make_unexpected(fmt::format("{} cannot reach etcd", successor->name));
  }
  return successor->name;
}

SwitchoverPolicy::SwitchoverPolicy(TimePoint now)
    : disk_progress_time_(now),
      disk_parity_time_(now),
      serving_time_(now),
      free_space_time_(now),
      join_wait_time_(now) {}

void SwitchoverPolicy::request_switchover(const std::string& successor, TimePoint deadline) {
  requested_successor_ = successor;
  switchover_deadline_ = std::min(switchover_deadline_, deadline);
}

std::optional<SwitchoverPolicy::Decision> SwitchoverPolicy::plan_switchover(
    const GroupView& view, const StandbyTable& standbys, const CommitTracker& commits,
    TimePoint now) {
  if (view.disk.durable_position >= view.disk.tail.position) disk_progress_time_ = now;
  if (!is_disk_behind_standbys(view, standbys, now)) disk_parity_time_ = now;
  if (!view.disk.is_out_of_space) free_space_time_ = now;
  if (commits.may_serve() && now < commits.get_lease_deadline(view, standbys)) serving_time_ = now;
  if (view.etcd.is_available() || !has_waiting_standby(view, standbys, now) ||
      !select_successor(view, standbys, {}, now)) {
    join_wait_time_ = now;
  }
  if (standbys.get_detector().is_primary_slow() && planned_successor_.empty()) {
    if (auto successor = select_successor(view, standbys, {}, now)) {
      planned_successor_ = std::move(*successor);
      switchover_deadline_ = now + view.options.timing.standby_timeout;
    }
  }
  if (const auto reason = find_switchover_reason(view, standbys, commits, now); !reason.empty()) {
    auto successor = select_successor(view, standbys, requested_successor_, now);
    if (!successor) successor = select_successor(view, standbys, {}, now);
    if (successor) return Decision{std::move(*successor), reason};
  }
  if (auto successor = find_starved_standby(view, commits, now)) {
    return Decision{std::move(*successor), "the standbys do not receive its log", true};
  }
  return std::nullopt;
}

// Standbys keep renewing the lease of a primary that they can reach, even if it cannot serve.
std::string_view SwitchoverPolicy::find_switchover_reason(const GroupView& view,
                                                          const StandbyTable& standbys,
                                                          const CommitTracker& commits,
                                                          TimePoint now) const {
  const GroupTiming& timing = view.options.timing;
  const bool is_disk_stalled =
      now - std::max(disk_progress_time_, view.resume_time) > timing.disk_timeout ||
      now - std::max(disk_parity_time_, view.resume_time) > timing.get_stall_timeout();
  // A standby whose disk stalls still renews the lease, and only etcd can remove it. The wait lets
  // the successor notice if it has lost etcd too.
  const bool are_commits_stalled =
      now - std::max(commits.get_commit_time(), view.resume_time) > 3 * timing.get_stall_timeout();
  const bool needs_etcd =
      !view.etcd.is_available() &&
      (now - std::max(serving_time_, view.resume_time) > timing.get_stall_timeout() ||
       are_commits_stalled);
  const bool exceeds_standby_version = commits.is_established() && !commits.may_serve() &&
                                       view.has_older_member(commits.list_participants(view));
  const bool needs_space = now - free_space_time_ > timing.standby_timeout &&
                           have_two_standbys_space(view, standbys, now);
  if (is_disk_stalled) return "its disk has stalled";
  if (needs_etcd) return "it cannot commit, and cannot reach etcd";
  if (now - std::max(join_wait_time_, view.resume_time) > 2 * timing.get_stall_timeout()) {
    return "a member waits to become a voter, and it cannot reach etcd";
  }
  if (exceeds_standby_version) return "a standby runs an earlier release";
  if (needs_space) return "its disk is full";
  return now >= switchover_deadline_ ? "a planned handover has timed out" : "";
}

}  // namespace rangefs

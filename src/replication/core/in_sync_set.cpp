#include "replication/core/in_sync_set.h"

#include <algorithm>

namespace rangefs {
namespace {

/// etcd keeps every value until it is compacted, so the interval doubles up to this limit.
constexpr Duration kMaxPositionRecordInterval = std::chrono::minutes{10};

/// Under commit on a majority, a slow voter delays nothing, and still covers the failure of
/// another.
bool delays_commits(const GroupView& view, const StandbyTable& standbys, const Replica& replica,
                    TimePoint now) {
  return view.options.commits_on_all && (standbys.get_detector().is_standby_slow(replica.name) ||
                                         standbys.is_unresponsive(view, replica, now));
}

bool is_eligible(const GroupView& view, const StandbyTable& standbys, const Replica& replica,
                 TimePoint now) {
  return view.is_configured(replica.name) && standbys.is_healthy(view, replica, now) &&
         view.may_stream_to(view.get_protocol_version(replica.name));
}

/// Precondition: `is_eligible`.
bool has_caught_up(const GroupView& view, const StandbyTable& standbys, const Replica& replica,
                   TimePoint now) {
  const StandbyTable::Standby& standby = *standbys.find_standby(replica);
  if (now >= standby.lease_expiry || standby.last_lag >= view.options.timing.standby_timeout / 2) {
    return false;
  }
  return !delays_commits(view, standbys, replica, now) ||
         std::ranges::none_of(view.state->in_sync, [&](const Replica& other) {
           return standbys.is_healthy(view, other, now);
         });
}

bool may_join(const GroupView& view, const StandbyTable& standbys, const CommitTracker& commits,
              const Replica& replica, TimePoint now) {
  if (!view.etcd.accepts_writes() || !is_eligible(view, standbys, replica, now)) return false;
  const std::optional<GroupState>& planned_state = commits.get_planned_state();
  return (planned_state && std::ranges::count(planned_state->in_sync, replica) > 0) ||
         has_caught_up(view, standbys, replica, now);
}

/// Such a member, like a primary that has just handed over, could no longer join after a rise of
/// `GroupState::log_protocol_version`.
bool has_running_older_member(const GroupView& view, TimePoint now) {
  return std::ranges::any_of(view.options.members, [&](const std::string& name) {
    const Heartbeat* peer = view.find_reachable_peer(name, now);
    return peer != nullptr && peer->protocol_version < view.options.protocol_version &&
           view.may_stream_to(peer->protocol_version) &&
           now - view.links.at(name).receive_time <
               3 * view.options.timing.get_heartbeat_interval();
  });
}

std::vector<Replica> select_in_sync_set(const GroupView& view, const StandbyTable& standbys,
                                        const CommitTracker& commits, TimePoint now) {
  const std::vector<Replica>& current = view.state->in_sync;
  // A proposal binds commits until it is settled, and a majority serves without the removal.
  if (view.state->commits_on_majority && !view.etcd.accepts_writes()) return current;
  if (view.suspension_time) return current;
  const auto is_fast = [&](const Replica& replica) {
    return standbys.is_healthy(view, replica, now) && view.is_configured(replica.name) &&
           !delays_commits(view, standbys, replica, now);
  };
  const bool needs_slow_standby = std::ranges::none_of(current, is_fast);
  std::vector<Replica> in_sync;
  std::ranges::copy_if(current, std::back_inserter(in_sync), [&](const Replica& replica) {
    return replica.name == view.options.name || is_fast(replica) ||
           (needs_slow_standby && standbys.is_healthy(view, replica, now));
  });
  for (const auto& [name, standby] : standbys.get_standbys()) {
    Replica replica{name, standby.disk_id};
    if (std::ranges::count(current, replica) == 0 &&
        may_join(view, standbys, commits, replica, now)) {
      in_sync.push_back(std::move(replica));
    }
  }
  if (in_sync.size() < 2 && !commits.is_established() && !view.state->commits_on_majority) {
    // If no in-sync standby can follow, one keeps its copy so that the others may be overwritten.
    const auto kept = std::ranges::find_if(current, [&](const Replica& replica) {
      const Heartbeat* peer = view.find_reachable_peer(replica.name, now);
      return peer != nullptr && view.is_in_sync(replica.name, peer->disk) &&
             standbys.find_standby(replica) != nullptr &&
             standbys.find_standby(replica)->has_stream_failed;
    });
    if (kept != current.end()) in_sync.push_back(*kept);
  }
  return in_sync.size() < 2 ? current : in_sync;
}

}  // namespace

bool has_waiting_standby(const GroupView& view, const StandbyTable& standbys, TimePoint now) {
  return std::ranges::any_of(standbys.get_standbys(), [&](const auto& entry) {
    const Replica replica{entry.first, entry.second.disk_id};
    return std::ranges::count(view.state->in_sync, replica) == 0 &&
           is_eligible(view, standbys, replica, now) && has_caught_up(view, standbys, replica, now);
  });
}

std::optional<GroupState> InSyncSetPlanner::plan_state(const GroupView& view,
                                                       const StandbyTable& standbys,
                                                       const CommitTracker& commits,
                                                       TimePoint now) {
  GroupState state = *view.state;
  state.in_sync = select_in_sync_set(view, standbys, commits, now);
  state.is_single_copy &= state.in_sync.size() < 2;
  if (commits.is_established() && !view.has_older_member(commits.list_participants(view)) &&
      !view.has_older_member(state.in_sync) &&
      (now - start_time_ > view.options.timing.get_stall_timeout() ||
       !has_running_older_member(view, now))) {
    state.log_protocol_version =
        std::max(state.log_protocol_version, view.options.protocol_version);
  }
  state.commits_on_majority = state.in_sync.size() >= 3 && !view.options.commits_on_all;
  Duration& interval = position_record_interval_;
  if (state != *view.state) {
    interval = {};
    position_record_time_ = now;
  }
  const uint64_t position = commits.get_committed_position(view);
  if (commits.may_serve() && view.etcd.accepts_writes() && position > state.min_commit_position &&
      now >= position_record_time_ && !view.etcd.is_request_pending()) {
    state.min_commit_position = position;
    interval = std::min(std::max(2 * interval, view.options.timing.get_stall_timeout()),
                        kMaxPositionRecordInterval);
    position_record_time_ = now + interval;
  }
  // Only a newer version settles a proposal whose outcome is unknown.
  if (state == *view.state && !commits.has_proposals()) return std::nullopt;
  ++state.version;
  return state;
}

}  // namespace rangefs

// How a primary changes the in-sync set and the commit rule.

#include <algorithm>

#include "replication/core/group_member.h"

namespace rangefs {
namespace {

/// A slow standby would otherwise alternate between timing out and joining.
constexpr Duration kSlowStandbyJoinDelay = std::chrono::seconds{10};

}  // namespace

bool GroupMember::may_join(const Replica& replica, TimePoint now) const {
  if (!is_etcd_available_ || !is_healthy(replica, now)) return false;
  const std::optional<GroupState>& planned_state = primary_->planned_state;
  if (planned_state && std::ranges::count(planned_state->in_sync, replica) > 0) return true;
  const Standby& standby = *find_standby(replica);
  if (now >= standby.lease_expiry || standby.last_lag >= options_.timing.standby_timeout / 2) {
    return false;
  }
  return !primary_->detector.is_standby_slow(replica.name) ||
         now - standby.unhealthy_time >= kSlowStandbyJoinDelay ||
         std::ranges::none_of(state_->in_sync,
                              [&](const Replica& other) { return is_healthy(other, now); });
}

std::vector<Replica> GroupMember::select_in_sync_set(TimePoint now) const {
  const std::vector<Replica>& current = state_->in_sync;
  std::vector<Replica> in_sync;
  std::ranges::copy_if(current, std::back_inserter(in_sync), [&](const Replica& replica) {
    return replica.name == options_.name || is_healthy(replica, now);
  });
  for (const auto& [name, standby] : primary_->standbys) {
    Replica replica{name, standby.disk_id};
    if (std::ranges::count(current, replica) == 0 && may_join(replica, now)) {
      in_sync.push_back(std::move(replica));
    }
  }
  if (in_sync.size() < 2 && !is_established() && !state_->uses_quorum_commit) {
    // If no in-sync standby can follow, one keeps its copy so that the others may be overwritten.
    const auto kept = std::ranges::find_if(current, [&](const Replica& replica) {
      const Heartbeat* peer = find_reachable_peer(replica.name, now);
      return peer != nullptr && is_in_sync(replica.name, peer->disk) &&
             find_standby(replica) != nullptr && find_standby(replica)->has_stream_failed;
    });
    if (kept != current.end()) in_sync.push_back(*kept);
  }
  return in_sync.size() < 2 ? current : in_sync;
}

bool GroupMember::may_propose(const GroupState& state) const {
  const uint64_t required_position = std::max(primary_->commit_position, *primary_->epoch_start);
  bool may_current_replica_lag = false;
  int lagging_count = 0;
  for (const Replica& replica : state.in_sync) {
    if (replica.name == options_.name
            ? is_epoch_record_durable()
            : find_standby(replica) != nullptr &&
                  find_standby(replica)->acknowledged_position >= required_position) {
      continue;
    }
    if (std::ranges::count(state_->in_sync, replica) == 0) {
      ++lagging_count;
    } else {
      may_current_replica_lag = state_->uses_quorum_commit;
    }
  }
  if (may_current_replica_lag) ++lagging_count;
  return lagging_count <= (state.uses_quorum_commit ? 1 : 0);
}

std::optional<GroupState> GroupMember::plan_in_sync_change(TimePoint now) {
  GroupState state = *state_;
  state.in_sync = select_in_sync_set(now);
  state.is_single_copy &= state.in_sync.size() < 2;
  // The detector runs only once this primary may serve, so every in-sync member knows the field.
  state.uses_quorum_commit =
      state.in_sync.size() > 2 && primary_->detector.needs_quorum_commit(now);
  // Only a newer version settles a proposal whose outcome is unknown.
  const bool is_change_needed = state != *state_ || !primary_->proposed_states.empty();
  ++state.version;
  primary_->planned_state = is_change_needed ? std::optional{state} : std::nullopt;
  advance_commit_position(now);
  return is_change_needed && may_propose(state) ? primary_->planned_state : std::nullopt;
}

}  // namespace rangefs

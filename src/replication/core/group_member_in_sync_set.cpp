// How a primary changes the in-sync set and the other fields of its state.

#include <algorithm>

#include "replication/core/group_member.h"

namespace rangefs {
namespace {

/// etcd keeps every value until it is compacted, so the interval doubles up to this limit.
constexpr Duration kMaxPositionRecordInterval = std::chrono::minutes{10};

}  // namespace

bool GroupMember::may_join(const Replica& replica, TimePoint now) const {
  if (!is_etcd_available_ || !is_healthy(replica, now)) return false;
  if (!may_stream_to(get_protocol_version(replica.name))) return false;
  const std::optional<GroupState>& planned_state = primary_->planned_state;
  if (planned_state && std::ranges::count(planned_state->in_sync, replica) > 0) return true;
  const Standby& standby = *find_standby(replica);
  if (now >= standby.lease_expiry || standby.last_lag >= options_.timing.standby_timeout / 2) {
    return false;
  }
  return !primary_->detector.is_standby_slow(replica.name) ||
         std::ranges::none_of(state_->in_sync,
                              [&](const Replica& other) { return is_healthy(other, now); });
}

std::vector<Replica> GroupMember::select_in_sync_set(TimePoint now) const {
  const std::vector<Replica>& current = state_->in_sync;
  const auto is_fast = [&](const Replica& replica) {
    return is_healthy(replica, now) && !primary_->detector.is_standby_slow(replica.name);
  };
  const bool needs_slow_standby = std::ranges::none_of(current, is_fast);
  std::vector<Replica> in_sync;
  std::ranges::copy_if(current, std::back_inserter(in_sync), [&](const Replica& replica) {
    return replica.name == options_.name || is_fast(replica) ||
           (needs_slow_standby && is_healthy(replica, now));
  });
  for (const auto& [name, standby] : primary_->standbys) {
    Replica replica{name, standby.disk_id};
    if (std::ranges::count(current, replica) == 0 && may_join(replica, now)) {
      in_sync.push_back(std::move(replica));
    }
  }
  if (in_sync.size() < 2 && !is_established()) {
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
  return std::ranges::all_of(state.in_sync, [&](const Replica& replica) {
    if (std::ranges::count(state_->in_sync, replica) > 0) return true;
    const Standby* standby = find_standby(replica);
    return standby != nullptr && standby->acknowledged_position >= required_position;
  });
}

std::optional<GroupState> GroupMember::plan_in_sync_change(TimePoint now) {
  GroupState state = *state_;
  state.in_sync = select_in_sync_set(now);
  state.is_single_copy &= state.in_sync.size() < 2;
  if (is_established() && !has_older_member(list_participants()) &&
      !has_older_member(state.in_sync)) {
    state.log_protocol_version = std::max(state.log_protocol_version, options_.protocol_version);
  }
  Duration& interval = primary_->position_record_interval;
  if (state != *state_) {
    interval = {};
    primary_->position_record_time = now;
  }
  const uint64_t position = std::min(primary_->commit_position, disk_.durable_position);
  if (primary_->may_serve && is_etcd_available_ && position > state.min_commit_position &&
      now >= primary_->position_record_time && !is_etcd_request_pending_) {
    state.min_commit_position = position;
    interval = std::min(std::max(2 * interval, options_.timing.lease), kMaxPositionRecordInterval);
    primary_->position_record_time = now + interval;
  }
  // Only a newer version settles a proposal whose outcome is unknown.
  const bool is_change_needed = state != *state_ || !primary_->proposed_states.empty();
  ++state.version;
  primary_->planned_state = is_change_needed ? std::optional{state} : std::nullopt;
  advance_commit_position(now);
  return is_change_needed && may_propose(state) ? primary_->planned_state : std::nullopt;
}

}  // namespace rangefs

// What a GroupMember does as primary: commit position, serving lease and in-sync set.

#include <fmt/format.h>

#include <algorithm>

#include "replication/core/group_member.h"

namespace rangefs {

void GroupMember::promote(TimePoint now) {
  primary_.emplace(Primary{.detector = {options_.timing.lag_tolerance, now},
                           .disk_progress_time = now,
                           .disk_parity_time = now,
                           .serving_time = now,
                           .free_space_time = now,
                           .commit_time = now});
  for (const Replica& replica : state_->in_sync) {
    if (replica.name != options_.name) find_or_reset_standby(replica, now);
  }
  for (const auto& [name, peer] : peers_) {
    if (std::ranges::count(peer.slow_members, name) > 0) {
      primary_->detector.record_slow_predecessor(name, slow_handover_time_, now);
    }
  }
  is_disk_verified_ = true;
  next_heartbeat_time_ = now;
}

bool GroupMember::may_overwrite(const Replica& replica) const {
  if (!primary_) return false;
  // In these cases an in-sync replica keeps its copy until the snapshot is complete: see
  // `must_keep_store`. In a group of two, no third member can ever take its place.
  return is_established() || options_.members.size() == 2 ||
         std::ranges::count(state_->in_sync, replica) == 0;
}

bool GroupMember::may_stream_to(uint32_t protocol_version) const {
  return protocol_version >= options_.protocol_version ||
         (primary_ && protocol_version >= state_->log_protocol_version);
}

tl::expected<std::string, std::string> GroupMember::find_successor(const std::string& name,
                                                                   TimePoint now) const {
  if (!primary_) return tl::make_unexpected(fmt::format("{} is not the primary", options_.name));
  if (std::string fault = describe_etcd_fault(); !fault.empty()) {
    return tl::make_unexpected(std::move(fault));
  }
  const auto get_rank = [&](const Replica& replica) {
    return std::tuple{-int64_t{get_protocol_version(replica.name)}, has_free_space(replica.name),
                      find_standby(replica)->acknowledged_position};
  };
  const Replica* successor = nullptr;
  for (const Replica& replica : state_->in_sync) {
    if ((name.empty() || name == replica.name) && is_healthy(replica, now) &&
        (successor == nullptr || get_rank(replica) > get_rank(*successor))) {
      successor = &replica;
    }
  }
  if (successor == nullptr) {
    return tl::make_unexpected(name.empty() ? "no standby is in sync"
                                            : fmt::format("{} is not an in-sync standby", name));
  }
  const Heartbeat* peer = find_reachable_peer(successor->name, now);
  if (peer == nullptr || !peer->is_etcd_available) {
    return tl::make_unexpected(fmt::format("{} cannot reach etcd", successor->name));
  }
  return successor->name;
}

uint32_t GroupMember::get_protocol_version(const std::string& name) const {
  const auto peer = peers_.find(name);
  return peer != peers_.end() ? peer->second.protocol_version : options_.protocol_version;
}

bool GroupMember::has_older_member(const std::vector<Replica>& replicas) const {
  return std::ranges::any_of(replicas, [&](const Replica& replica) {
    return get_protocol_version(replica.name) < options_.protocol_version;
  });
}

// Then the stall is not one that all members share, and the standbys can serve without this disk.
bool GroupMember::is_disk_behind_standbys(TimePoint now) const {
  return std::count_if(state_->in_sync.begin(), state_->in_sync.end(), [&](const Replica& replica) {
           return is_healthy(replica, now) &&
                  find_standby(replica)->acknowledged_position > disk_.durable_position;
         }) >= 2;
}

bool GroupMember::has_free_space(const std::string& name) const {
  const auto peer = peers_.find(name);
  return peer != peers_.end() && !peer->second.disk.is_out_of_space;
}

// This disk cannot follow the writes of a successor, which therefore needs another standby. Without
// one, a handover would end the reads and removals that a full primary still serves.
bool GroupMember::needs_handover_for_space(TimePoint now) const {
  const auto can_store_writes = [&](const Replica& replica) {
    return is_healthy(replica, now) && has_free_space(replica.name);
  };
  return now - primary_->free_space_time > options_.timing.standby_timeout &&
         std::count_if(state_->in_sync.begin(), state_->in_sync.end(), can_store_writes) >= 2;
}

// Heartbeats can pass where batches do not, as on a link that drops large packets.
std::optional<std::string> GroupMember::find_starved_standby(TimePoint now) const {
  if (!primary_->may_serve ||
      now - std::max(primary_->commit_time, resume_time_) < options_.timing.disk_timeout) {
    return std::nullopt;
  }
  std::optional<std::string> successor;
  size_t starved_count = 0;
  for (const std::string& name : options_.members) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (peer == nullptr || peer->disk.is_empty() || peer->disk.is_out_of_space ||
        peer->disk.durable_position < peer->disk.tail.position ||
        peer->disk.tail.position >= disk_.durable_position) {
      continue;
    }
    ++starved_count;
    if (is_in_sync(name, peer->disk) && peer->is_disk_verified && peer->is_etcd_available)
      successor = name;
  }
  return starved_count >= 2 ? successor : std::nullopt;
}

// Standbys keep renewing the lease of a primary that they can reach, even if it cannot serve.
std::optional<std::string> GroupMember::plan_handover(TimePoint now) const {
  const GroupTiming& timing = options_.timing;
  const bool is_disk_stalled =
      now - std::max(primary_->disk_progress_time, resume_time_) > timing.disk_timeout ||
      now - std::max(primary_->disk_parity_time, resume_time_) > timing.lease;
  // A standby whose disk stalls still renews the lease, and only etcd can remove it. The wait lets
  // the successor notice if it has lost etcd too.
  const bool are_commits_stalled =
      now - std::max(primary_->commit_time, resume_time_) > 3 * timing.lease;
  const bool needs_etcd =
      !is_etcd_available_ && (now - primary_->serving_time > timing.lease || are_commits_stalled);
  const bool exceeds_standby_version =
      is_established() && !primary_->may_serve && has_older_member(list_participants());
  if (!is_disk_stalled && !needs_etcd && !exceeds_standby_version &&
      !needs_handover_for_space(now) && now < primary_->handover_deadline) {
    return std::nullopt;
  }
  auto successor = find_successor(primary_->requested_successor, now);
  if (!successor) successor = find_successor({}, now);
  return successor ? std::optional{std::move(*successor)} : std::nullopt;
}

void GroupMember::begin_handover(const std::string& successor, TimePoint now) {
  if (!primary_) return;
  primary_->requested_successor = successor;
  primary_->handover_deadline = std::min(primary_->handover_deadline, now + options_.timing.lease);
}

void GroupMember::step_down(const std::string& successor, TimePoint now) {
  if (!primary_) return;
  if (!primary_->planned_successor.empty()) slow_handover_time_ = now;
  primary_.reset();
  // Otherwise the successor would keep this member in sync, and wait for its store to reopen.
  if (disk_.is_promoted) disk_.is_ready = false;
  release_epoch(successor, now);
}

void GroupMember::release_epoch(const std::string& successor, TimePoint now) {
  released_epoch_ = own_released_epoch_ = state_->epoch;
  successor_ = successor;
  postpone_election(now + options_.timing.lease);  // Lets the other members claim first.
  next_heartbeat_time_ = now;
}

std::optional<GroupState> GroupMember::run_primary_timers(TimePoint now) {
  if (disk_.durable_position >= disk_.tail.position) primary_->disk_progress_time = now;
  if (!is_disk_behind_standbys(now)) primary_->disk_parity_time = now;
  if (!disk_.is_out_of_space) primary_->free_space_time = now;
  record_local_position(state_->epoch, disk_.tail.position, now);
  if (primary_->may_serve && now < get_lease_deadline()) primary_->serving_time = now;
  if (primary_->commit_position >= disk_.durable_position) primary_->commit_time = now;
  if (primary_->may_serve) detect_slow_members(now);
  if (const std::optional<std::string> successor = plan_handover(now)) {
    step_down(*successor, now);
    return std::nullopt;
  }
  if (const std::optional<std::string> successor = find_starved_standby(now)) {
    slow_handover_time_ = now;  // Otherwise this longer log would be elected again.
    step_down(*successor, now);
    return std::nullopt;
  }
  if (!primary_->epoch_start) return std::nullopt;
  for (auto& [name, standby] : primary_->standbys) {
    if (standby.acknowledged_position < standby.target_position) continue;
    // Reaching the initial target of 0 says nothing about the lag.
    if (standby.target_position != 0) standby.last_lag = now - standby.target_time;
    standby.target_position = std::max(select_target_position(name, now), *primary_->epoch_start);
    standby.target_time = now;
  }
  return plan_in_sync_change(now);
}

// Standbys that lag equally gain nothing from the removal of one, which would only lose a copy.
uint64_t GroupMember::select_target_position(const std::string& name, TimePoint now) const {
  std::optional<uint64_t> fastest_position;
  for (const Replica& other : state_->in_sync) {
    if (other.name == name || !is_healthy(other, now)) continue;
    fastest_position =
        std::max(fastest_position.value_or(0), find_standby(other)->acknowledged_position);
  }
  return std::min(disk_.durable_position, fastest_position.value_or(UINT64_MAX));
}

void GroupMember::detect_slow_members(TimePoint now) {
  std::vector<SlowMemberDetector::StandbySample> samples;
  for (const auto& [name, standby] : primary_->standbys) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    samples.push_back(
        {name, peer != nullptr && is_in_sync(name, peer->disk),
         peer != nullptr && is_healthy({name, standby.disk_id}, now), standby.acknowledged_position,
         get_round_trip(name, now), peer != nullptr ? peer->peer_round_trip : Duration::max(),
         peer != nullptr ? peer->stall_fraction : 1,
         std::max(links_[name].loss.get_fraction(), peer != nullptr ? peer->loss_fraction : 1)});
  }
  primary_->detector.classify_members(samples, disk_, load_, now);
  if (!primary_->detector.is_primary_slow() || !primary_->planned_successor.empty()) return;
  if (auto successor = find_successor({}, now)) {
    primary_->planned_successor = std::move(*successor);
    primary_->handover_deadline = now + options_.timing.standby_timeout;
  }
}

std::vector<std::string> GroupMember::list_slow_standbys(TimePoint now) const {
  if (!primary_) {
    const Heartbeat* peer = state_ ? find_reachable_peer(state_->primary, now) : nullptr;
    return peer != nullptr && peer->is_primary ? peer->slow_members : std::vector<std::string>{};
  }
  std::vector<std::string> names;
  std::ranges::copy_if(options_.members, std::back_inserter(names), [&](const std::string& name) {
    return primary_->detector.is_standby_slow(name);
  });
  return names;
}

GroupMember::Standby* GroupMember::find_or_reset_standby(const Replica& replica, TimePoint now) {
  const auto [entry, is_new] = primary_->standbys.try_emplace(replica.name);
  if (is_new || entry->second.disk_id != replica.disk_id) {
    entry->second = {.disk_id = replica.disk_id, .lease_renewal_time = now, .target_time = now};
  }
  return &entry->second;
}

const GroupMember::Standby* GroupMember::find_standby(const Replica& replica) const {
  const auto entry = primary_->standbys.find(replica.name);
  const bool is_found =
      entry != primary_->standbys.end() && entry->second.disk_id == replica.disk_id;
  return is_found ? &entry->second : nullptr;
}

bool GroupMember::is_healthy(const Replica& replica, TimePoint now) const {
  const Standby* standby = find_standby(replica);
  if (standby == nullptr || standby->has_stream_failed) return false;
  const TimePoint oldest_time = std::min(standby->lease_renewal_time,
                                         std::max(standby->target_time, standby->bulk_write_time));
  if (now - oldest_time < options_.timing.standby_timeout) return true;
  // A stall of this process is not the standby's fault.
  return now - resume_time_ < options_.timing.standby_timeout / 2;
}

std::vector<Replica> GroupMember::list_participants() const {
  std::vector<Replica> replicas = state_->in_sync;
  const auto include_state = [&](const GroupState& state) {
    for (const Replica& replica : state.in_sync) {
      if (std::ranges::count(replicas, replica) == 0) replicas.push_back(replica);
    }
  };
  if (primary_->planned_state) include_state(*primary_->planned_state);
  std::ranges::for_each(primary_->proposed_states, include_state);
  return replicas;
}

std::pair<uint64_t, TimePoint> GroupMember::get_standby_minimum(const GroupState& state) const {
  if (state.is_single_copy) return {primary_->local_position, TimePoint::max()};
  if (state.in_sync.size() < 2) return {0, TimePoint::min()};
  uint64_t least_position = UINT64_MAX;
  TimePoint lease_expiry = TimePoint::max();
  for (const Replica& replica : state.in_sync) {
    if (replica.name == options_.name) continue;
    const Standby* standby = find_standby(replica);
    if (standby == nullptr) return {0, TimePoint::min()};
    least_position = std::min(least_position, standby->acknowledged_position);
    lease_expiry = std::min(lease_expiry, standby->lease_expiry);
  }
  return {least_position, lease_expiry};
}

std::pair<uint64_t, TimePoint> GroupMember::get_standby_minimum() const {
  std::pair<uint64_t, TimePoint> minimum = get_standby_minimum(*state_);
  const auto include_state = [&](const GroupState& state) {
    const auto [position, lease_expiry] = get_standby_minimum(state);
    minimum = {std::min(minimum.first, position), std::min(minimum.second, lease_expiry)};
  };
  if (primary_->planned_state) include_state(*primary_->planned_state);
  std::ranges::for_each(primary_->proposed_states, include_state);
  return minimum;
}

void GroupMember::advance_commit_position(TimePoint now) {
  const auto [position, lease_expiry] = get_standby_minimum();
  // Entries of earlier epochs commit only with the epoch record, which orders this log after the
  // logs of all earlier primaries. `is_log_confirmed` relies on commits happening under the
  // lease.
  if (primary_->epoch_start && position >= *primary_->epoch_start && now < lease_expiry) {
    if (position > primary_->commit_position) primary_->commit_time = now;
    primary_->commit_position = std::max(primary_->commit_position, position);
    if (!primary_->may_serve) {
      primary_->may_serve = state_->log_protocol_version >= options_.protocol_version &&
                            !has_older_member(list_participants());
    }
  }
}

void GroupMember::set_epoch_start(Epoch epoch, uint64_t position) {
  if (primary_ && state_->epoch == epoch) primary_->epoch_start = position;
}

void GroupMember::record_acknowledgement(Epoch epoch, const Replica& replica, uint64_t position,
                                         TimePoint now) {
  if (!primary_ || state_->epoch != epoch) return;
  Standby* standby = find_or_reset_standby(replica, now);
  if (position > standby->acknowledged_position &&
      primary_->detector.has_bulk_write_lag(replica.name)) {
    standby->bulk_write_time = now;
  }
  standby->acknowledged_position = position;
  standby->has_stream_failed = false;
  advance_commit_position(now);
  std::vector<uint64_t> positions;
  for (const auto& [name, entry] : primary_->standbys) {
    positions.push_back(entry.acknowledged_position);
  }
  primary_->detector.record_positions(positions, now);
}

void GroupMember::record_local_position(Epoch epoch, uint64_t position, TimePoint now) {
  if (!primary_ || state_->epoch != epoch || !state_->is_single_copy) return;
  primary_->local_position = std::max(primary_->local_position, position);
  advance_commit_position(now);
}

void GroupMember::record_stream_failure(Epoch epoch, const std::string& name) {
  if (!primary_ || state_->epoch != epoch) return;
  if (const auto entry = primary_->standbys.find(name); entry != primary_->standbys.end()) {
    entry->second.has_stream_failed = true;
    entry->second.last_lag = Duration::max();
  }
}

std::vector<std::string> GroupMember::list_commit_blockers(TimePoint now) const {
  if (!primary_) return {};
  const uint64_t committed = std::min(primary_->commit_position, disk_.durable_position);
  if (committed >= disk_.tail.position) return {};
  std::vector<std::string> names;
  for (const Replica& replica : list_participants()) {
    const Standby* standby = find_standby(replica);
    if (replica.name == options_.name
            ? disk_.durable_position <= committed
            : standby == nullptr || standby->acknowledged_position <= committed ||
                  standby->lease_expiry <= now) {
      names.push_back(replica.name);
    }
  }
  return names;
}

bool GroupMember::is_established() const { return get_commit_position() != 0; }

uint64_t GroupMember::get_commit_position() const {
  return primary_ ? primary_->commit_position : 0;
}

TimePoint GroupMember::get_lease_deadline() const {
  return is_established() ? get_standby_minimum().second : TimePoint::min();
}

}  // namespace rangefs

#include "replication/core/standby_table.h"

#include <algorithm>
#include <utility>

namespace rangefs {
namespace {

bool is_trailing(const GroupView& view, const StandbyTable::Standby& standby, TimePoint now) {
  return standby.acknowledged_position < standby.target_position &&
         now - standby.target_time >= view.options.timing.get_probe_interval();
}

}  // namespace

StandbyTable::StandbyTable(const GroupView& view, TimePoint now)
    : detector_(view.options.timing.lag_tolerance, now),
      response_timeout_(view.options.timing, now),
      standby_timeout_(view.options.timing.standby_timeout) {
  for (const Replica& replica : view.state->in_sync) {
    if (replica.name != view.options.name) find_or_reset_standby(replica, now);
  }
}

void StandbyTable::record_acknowledgement(const Replica& replica, uint64_t position,
                                          TimePoint now) {
  Standby& standby = find_or_reset_standby(replica, now);
  if (position > standby.acknowledged_position && detector_.has_bulk_write_lag(replica.name) &&
      detector_.get_lag_behind_standbys(position, now) < standby_timeout_) {
    standby.bulk_write_time = now;
  }
  standby.acknowledged_position = position;
  standby.has_stream_failed = false;
  record_response(standby, now);
  std::vector<uint64_t> positions;
  positions.reserve(standbys_.size());
  for (const auto& [name, entry] : standbys_) positions.push_back(entry.acknowledged_position);
  detector_.record_positions(positions, now);
}

bool StandbyTable::record_lease(const Replica& replica, TimePoint lease_expiry, TimePoint now) {
  Standby& standby = find_or_reset_standby(replica, now);
  if (lease_expiry <= standby.lease_expiry) return false;
  standby.lease_expiry = lease_expiry;
  standby.lease_renewal_time = now;
  record_response(standby, now);
  return true;
}

void StandbyTable::record_sent_heartbeats(TimePoint now) {
  for (auto& [name, standby] : standbys_) standby.probe_time = standby.probe_time.value_or(now);
}

void StandbyTable::record_response(Standby& standby, TimePoint now) {
  const Duration delay = now - std::exchange(standby.probe_time, std::nullopt).value_or(now);
  response_time_ = now;
  // A longer silence is a failure under any timeout.
  if (delay < standby_timeout_) response_timeout_.record_delay(delay, now);
}

bool StandbyTable::needs_probe(const GroupView& view, TimePoint now) const {
  return std::ranges::any_of(view.state->in_sync, [&](const Replica& voter) {
    return is_healthy(view, voter, now) && is_trailing(view, *find_standby(voter), now);
  });
}

bool StandbyTable::is_unresponsive(const GroupView& view, const Replica& replica,
                                   TimePoint now) const {
  const Standby* standby = find_standby(replica);
  return standby != nullptr && standby->probe_time && is_trailing(view, *standby, now) &&
         response_time_ - *standby->probe_time >= response_timeout_.get_timeout(now);
}

void StandbyTable::drop_lease(const std::string& name) {
  if (const auto entry = standbys_.find(name); entry != standbys_.end()) {
    entry->second.lease_expiry = TimePoint::min();
  }
}

void StandbyTable::record_stream_failure(const std::string& name) {
  if (const auto entry = standbys_.find(name); entry != standbys_.end()) {
    entry->second.has_stream_failed = true;
    entry->second.last_lag = Duration::max();
  }
}

void StandbyTable::update_targets(const GroupView& view, uint64_t epoch_start, TimePoint now) {
  for (auto& [name, standby] : standbys_) {
    if (standby.acknowledged_position < standby.target_position) continue;
    // Reaching the initial target of 0 says nothing about the lag.
    if (standby.target_position != 0) standby.last_lag = now - standby.target_time;
    standby.target_position = std::max(select_target_position(view, name, now), epoch_start);
    standby.target_time = now;
  }
}

// Standbys that lag equally gain nothing from the removal of one, which would only lose a copy.
uint64_t StandbyTable::select_target_position(const GroupView& view, const std::string& name,
                                              TimePoint now) const {
  std::optional<uint64_t> fastest_position;
  for (const Replica& other : view.state->in_sync) {
    if (other.name == name || !is_healthy(view, other, now)) continue;
    fastest_position =
        std::max(fastest_position.value_or(0), find_standby(other)->acknowledged_position);
  }
  return std::min(view.disk.durable_position, fastest_position.value_or(UINT64_MAX));
}

void StandbyTable::detect_slow_members(const GroupView& view, const ProcessLoad& load,
                                       TimePoint now) {
  std::vector<SlowMemberDetector::StandbySample> samples;
  for (const auto& [name, standby] : standbys_) {
    SlowMemberDetector::StandbySample& sample = samples.emplace_back();
    sample = {.name = name,
              .acknowledged_position = standby.acknowledged_position,
              .round_trip = view.get_round_trip(name, now),
              .peer_round_trip = Duration::max(),
              .stall_fraction = 1,
              .loss_fraction = 1};
    const Heartbeat* peer = view.find_reachable_peer(name, now);
    if (peer == nullptr) continue;
    sample.is_in_sync = view.is_in_sync(name, peer->disk);
    sample.is_healthy = is_healthy(view, {name, standby.disk_id}, now);
    sample.peer_round_trip = peer->peer_round_trip;
    sample.stall_fraction = peer->stall_fraction;
    sample.loss_fraction = std::max(view.links.at(name).loss.get_fraction(), peer->loss_fraction);
  }
  detector_.classify_members(samples, view.disk, load, now);
}

StandbyTable::Standby& StandbyTable::find_or_reset_standby(const Replica& replica, TimePoint now) {
  const auto [entry, is_new] = standbys_.try_emplace(replica.name);
  if (is_new || entry->second.disk_id != replica.disk_id) {
    entry->second = {.disk_id = replica.disk_id, .lease_renewal_time = now, .target_time = now};
  }
  return entry->second;
}

const StandbyTable::Standby* StandbyTable::find_standby(const Replica& replica) const {
  const auto entry = standbys_.find(replica.name);
  const bool is_found = entry != standbys_.end() && entry->second.disk_id == replica.disk_id;
  return is_found ? &entry->second : nullptr;
}

bool StandbyTable::is_healthy(const GroupView& view, const Replica& replica, TimePoint now) const {
  const Standby* standby = find_standby(replica);
  if (standby == nullptr || standby->has_stream_failed) return false;
  const TimePoint oldest_time = std::min(standby->lease_renewal_time,
                                         std::max(standby->target_time, standby->bulk_write_time));
  if (now - oldest_time < view.options.timing.standby_timeout) return true;
  // A stall of this process is not the standby's fault.
  return now - view.resume_time < view.options.timing.standby_timeout / 2;
}

}  // namespace rangefs

#include "replication/core/group_member.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"

namespace rangefs {
namespace {

constexpr const char* kOutdatedKeyMessage =
    "the group's etcd key is missing or outdated, so no failover is possible; stop all members, "
    "delete the key if it exists, and start all members";

/// Empty if the disk has no data.
const std::string& get_data_store_id(const DiskState& disk) {
  return disk.is_empty() ? disk.damaged_store_id : disk.store_id;
}

bool holds_other_store(const DiskState& disk, const GroupState& state) {
  return !get_data_store_id(disk).empty() && get_data_store_id(disk) != state.store_id;
}

std::string describe_expected_store(const std::string& name, const DiskState& disk) {
  return fmt::format(
      "member {} had the store {}, which its data directory lacks; mount its data disk, or delete "
      "its store_id_file to use another store, and restart it",
      name, disk.expected_store_id);
}

/// A rebuilt group counts versions from 1, while a member that kept running has the old state.
bool is_later(const GroupState& state, const GroupState& other) {
  return std::tie(state.epoch, state.version) > std::tie(other.epoch, other.version);
}

}  // namespace

GroupMember::GroupMember(GroupMemberOptions options, TimePoint now)
    : options_(std::move(options)),
      load_(options_.timing.lag_tolerance / 2),
      // The previous process may have granted a lease just before it ended.
      election_not_before_(now + std::max(options_.timing.lease, options_.previous_lease)),
      previous_lease_expiry_(now + options_.previous_lease),
      non_primary_members_{options_.name},
      next_heartbeat_time_(now),
      timer_run_time_(now),
      resume_time_(now) {
  RANGEFS_CHECK(options_.members.size() >= 2 && options_.process_id != 0);
  RANGEFS_CHECK(std::count(options_.members.begin(), options_.members.end(), options_.name) == 1);
}

GroupEffects GroupMember::run_timers(const DiskState& disk, TimePoint now) {
  if (is_process_rolled_back_) return {};
  const GroupTiming& timing = options_.timing;
  if (now - timer_run_time_ > timing.standby_timeout / 2) resume_time_ = now;
  timer_run_time_ = now;

  if (disk.disk_id != disk_.disk_id) {
    is_disk_verified_ = false;
    step_down({}, now);  // A snapshot of the previous role began just as a claim took effect.
  }
  if (primary_ && disk.durable_position > disk_.durable_position) {
    primary_->disk_progress_time = primary_->disk_parity_time = now;
  }
  const bool was_ready = disk_.is_ready;
  disk_ = disk;
  if (disk_.is_promoted && !primary_) disk_.is_ready = false;
  if (disk_.is_ready != was_ready) next_heartbeat_time_ = now;
  if (verification_target_ && disk_.is_ready && disk_.tail.epoch == verification_target_->epoch &&
      disk_.durable_position >= verification_target_->position) {
    is_disk_verified_ = true;
  }

  expire_previous_lease(now);
  if (may_promote(now)) promote(now);
  yield_to_longer_log(now);
  std::optional<GroupState> desired;
  if (primary_) {
    desired = run_primary_timers(now);
  } else if (is_state_confirmed_) {
    desired = state_ ? plan_claim(now) : plan_bootstrap(now);
  }

  GroupEffects effects;
  const bool is_urgent = desired || !is_state_confirmed_ || !is_etcd_available_;
  const Duration poll_interval = is_urgent ? timing.get_heartbeat_interval() : timing.lease;
  if (!is_etcd_request_pending_) {
    const bool is_poll_due = now >= etcd_reply_time_ + poll_interval;
    if (desired && (is_etcd_available_ || is_poll_due)) {
      if (primary_ && std::ranges::count(primary_->proposed_states, *desired) == 0) {
        primary_->proposed_states.push_back(*desired);
      }
      effects.etcd_request = EtcdRequest{.expected = state_, .desired = std::move(desired)};
    } else if (is_poll_due) {
      effects.etcd_request = EtcdRequest{};
    }
    is_etcd_request_pending_ = effects.etcd_request.has_value();
    if (is_etcd_request_pending_) state_at_etcd_request_ = state_;
  }
  if (now >= next_heartbeat_time_) effects.heartbeats = make_heartbeats(now);
  return effects;
}

std::vector<Heartbeat> GroupMember::make_heartbeats(TimePoint now) {
  next_heartbeat_time_ = now + options_.timing.get_heartbeat_interval();
  Heartbeat heartbeat{.sender = options_.name,
                      .process_id = options_.process_id,
                      .sequence = ++heartbeat_sequence_,
                      .send_time = now,
                      .state = state_,
                      .disk = disk_,
                      .is_primary = primary_.has_value(),
                      .is_etcd_available = is_etcd_available_ && etcd_write_refusal_.empty(),
                      .lease_epoch = lease_epoch_,
                      .lease_expiry = lease_expiry_,
                      .released_epoch = own_released_epoch_,
                      .successor = successor_,
                      .protocol_version = options_.protocol_version,
                      .stall_fraction = load_.get_stall_fraction(),
                      .is_disk_verified = is_disk_verified_,
                      .holds_lease = may_serve() && now < get_lease_deadline()};
  if (primary_) {
    heartbeat.slow_members = list_slow_standbys(now);
  } else if (now < slow_handover_time_ + options_.timing.lease) {
    heartbeat.slow_members = {options_.name};
  }
  std::vector<Heartbeat> heartbeats;
  for (const std::string& name : options_.members) {
    if (name == options_.name) continue;
    const auto peer = peers_.find(name);
    heartbeat.recipient = name;
    heartbeat.echo_process_id = peer == peers_.end() ? 0 : peer->second.process_id;
    heartbeat.echo_sequence = peer == peers_.end() ? 0 : peer->second.sequence;
    heartbeat.echo_time = peer == peers_.end() ? TimePoint{} : peer->second.send_time;
    heartbeat.echo_delay = now - links_[name].receive_time;
    heartbeat.loss_fraction = links_[name].loss.get_fraction();
    heartbeat.peer_round_trip = Duration::max();
    for (const std::string& other : options_.members) {
      if (other == name) continue;
      heartbeat.peer_round_trip = std::min(heartbeat.peer_round_trip, get_round_trip(other, now));
    }
    heartbeats.push_back(heartbeat);
  }
  return heartbeats;
}

void GroupMember::receive_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  const std::vector<std::string>& members = options_.members;
  if (heartbeat.recipient != options_.name || heartbeat.sender == options_.name ||
      !is_configured(heartbeat.sender)) {
    return;
  }
  if (heartbeat.echo_process_id == options_.process_id &&
      heartbeat.echo_sequence > heartbeat_sequence_) {
    is_process_rolled_back_ = true;
    primary_.reset();
  }
  if (is_process_rolled_back_) return;
  Heartbeat& latest = peers_[heartbeat.sender];
  if (latest.process_id != heartbeat.process_id) {
    next_heartbeat_time_ = now;
  } else if (heartbeat.sequence <= latest.sequence) {
    return;
  }
  Link& link = links_[heartbeat.sender];
  link.receive_time = now;
  if (heartbeat.echo_time != latest.echo_time) {
    link.round_trip = std::max(now - heartbeat.echo_time - heartbeat.echo_delay, Duration{});
  }
  latest = heartbeat;
  if (heartbeat.echo_process_id == options_.process_id && !heartbeat.is_primary) {
    non_primary_members_.insert(heartbeat.sender);
  }
  if (heartbeat.state) adopt_state(*heartbeat.state, now);
  if (!state_) return;

  // Without etcd, all the other members together know every epoch that has served.
  is_state_confirmed_ |= std::all_of(members.begin(), members.end(), [&](const std::string& name) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    return name == options_.name ||
           (peer != nullptr && peer->state && peer->state->epoch <= state_->epoch);
  });

  if (heartbeat.released_epoch == state_->epoch && released_epoch_ < state_->epoch) {
    released_epoch_ = state_->epoch;
    successor_ = heartbeat.successor;
    election_not_before_ = claim_not_before_ = now;
  }
  if (primary_ && heartbeat.lease_epoch == state_->epoch) {
    Standby* standby = find_or_reset_standby({heartbeat.sender, heartbeat.disk.disk_id}, now);
    if (heartbeat.lease_expiry > standby->lease_expiry) {
      standby->lease_expiry = heartbeat.lease_expiry;
      standby->lease_renewal_time = now;
      advance_commit_position(now);
    }
  } else if (heartbeat.is_primary && heartbeat.state && heartbeat.state->epoch == state_->epoch) {
    if (heartbeat.holds_lease) primary_lease_time_ = now;
    grant_lease(heartbeat, now);
  }
}

void GroupMember::postpone_election(TimePoint time) {
  election_not_before_ = std::max(election_not_before_, time);
}

// The lease ends early if its holder has provably stopped serving. A release or a log entry of the
// current epoch shows that the primaries of all earlier epochs have.
void GroupMember::expire_previous_lease(TimePoint now) {
  if (!previous_lease_expiry_) return;
  const bool has_no_holder =
      is_state_usable() && (released_epoch_ == state_->epoch ||
                            (non_primary_members_.contains(state_->primary) &&
                             (disk_.tail.epoch == state_->epoch ||
                              non_primary_members_.size() == options_.members.size())));
  if (!has_no_holder && now < *previous_lease_expiry_) return;
  previous_lease_expiry_.reset();
  election_not_before_ = std::min(election_not_before_, now + options_.timing.lease);
}

void GroupMember::grant_lease(const Heartbeat& heartbeat, TimePoint now) {
  // A primary that cannot receive heartbeats cannot serve, so it must not delay the election.
  if (!is_state_usable() || released_epoch_ == state_->epoch ||
      find_reachable_peer(heartbeat.sender, now) == nullptr) {
    return;
  }
  const Duration lease = options_.timing.lease;
  postpone_election(now + lease);
  lease_epoch_ = state_->epoch;
  lease_expiry_ = heartbeat.send_time + lease * 9 / 10;
  next_heartbeat_time_ = now;
  // This heartbeat was sent after this process started, so its tail covers every entry that an
  // earlier process acknowledged.
  if (!verification_target_ && heartbeat.disk.tail.epoch == state_->epoch) {
    verification_target_ = heartbeat.disk.tail;
  }
}

void GroupMember::receive_etcd_reply(const EtcdReply& reply, TimePoint now) {
  is_etcd_request_pending_ = false;
  etcd_reply_time_ = now;
  // A key that was deleted or restored from a backup allows no change, like an outage.
  if (reply.is_available) check_etcd_state(state_at_etcd_request_, reply.state);
  is_etcd_available_ = reply.is_available && !has_etcd_lost_state_ && (reply.state || !state_);
  is_state_confirmed_ |= is_etcd_available_;
  if (is_etcd_available_ && reply.state) adopt_state(*reply.state, now);
}

void GroupMember::check_etcd_state(const std::optional<GroupState>& known,
                                   const std::optional<GroupState>& stored) {
  has_etcd_lost_state_ = known && stored != known && !(stored && is_later(*stored, *known));
}

std::string GroupMember::describe_etcd_fault() const {
  if (has_etcd_lost_state_) return kOutdatedKeyMessage;
  if (etcd_write_refusal_.empty()) return {};
  return fmt::format("etcd refuses writes, so no failover is possible ({})", etcd_write_refusal_);
}

void GroupMember::adopt_state(const GroupState& state, TimePoint now) {
  if (state_ && !is_later(state, *state_)) return;
  if (!state_ || state.epoch != state_->epoch) {
    primary_.reset();
    verification_target_.reset();
    primary_lease_time_ = now;
    if (state.primary_process_id != options_.process_id) {
      postpone_election(now + options_.timing.lease);
      if (state_) claim_not_before_ = now + options_.timing.lease * 5 / 4;
    }
  } else if (primary_) {
    // Each proposal compared with an older version, so it has either succeeded or never will.
    primary_->proposed_states.clear();
  }
  state_ = state;
  next_heartbeat_time_ = now;
  if (primary_) advance_commit_position(now);
}

const Heartbeat* GroupMember::find_reachable_peer(const std::string& name, TimePoint now) const {
  const auto peer = peers_.find(name);
  const bool is_reachable = peer != peers_.end() &&
                            peer->second.echo_process_id == options_.process_id &&
                            now - peer->second.echo_time < options_.timing.lease * 3 / 4;
  return is_reachable ? &peer->second : nullptr;
}

std::optional<uint64_t> GroupMember::find_primary_position(TimePoint time, TimePoint now) const {
  const Heartbeat* peer = state_ ? find_reachable_peer(state_->primary, now) : nullptr;
  if (peer == nullptr || peer->echo_time < time || !peer->is_primary || !peer->holds_lease) {
    return std::nullopt;
  }
  return peer->disk.durable_position;
}

bool GroupMember::is_primary_serving(TimePoint now) const {
  if (primary_) return may_serve() && now < get_lease_deadline();
  const Heartbeat* peer = state_ ? find_reachable_peer(state_->primary, now) : nullptr;
  return peer != nullptr && peer->holds_lease && peer->state && peer->state->epoch == state_->epoch;
}

Duration GroupMember::get_round_trip(const std::string& name, TimePoint now) const {
  return find_reachable_peer(name, now) != nullptr ? links_.at(name).round_trip : Duration::max();
}

bool GroupMember::is_in_sync(const std::string& name, const DiskState& disk) const {
  const std::vector<Replica>& in_sync = state_->in_sync;
  return disk.is_ready && disk.store_id == state_->store_id &&
         std::count(in_sync.begin(), in_sync.end(), Replica{name, disk.disk_id}) > 0;
}

bool GroupMember::must_keep_store(TimePoint now) const {
  // The first standby of a former single server has never held a copy that counted.
  if (!state_ || state_->is_single_copy || (disk_.is_empty() && !disk_.is_damaged)) return false;
  // All in-sync standbys may need a snapshot at once.
  if (is_in_sync(options_.name, disk_)) return true;
  return std::ranges::none_of(state_->in_sync, [&](const Replica& replica) {
    const Heartbeat* peer = find_reachable_peer(replica.name, now);
    return replica.name != state_->primary && peer != nullptr &&
           is_in_sync(replica.name, peer->disk);
  });
}

bool GroupMember::is_configured(const std::string& name) const {
  return std::ranges::count(options_.members, name) > 0;
}

bool GroupMember::is_state_usable() const {
  if (!state_ || !is_state_confirmed_ || state_->epoch < disk_.tail.epoch) return false;
  if (disk_.is_standalone) return is_in_sync(options_.name, disk_);
  return !holds_other_store(disk_, *state_) && disk_.accepts_store(state_->store_id);
}

Role GroupMember::get_role() const {
  if (primary_) return {Role::Kind::kPrimary, state_->epoch, options_.name};
  if (is_process_rolled_back_ || !is_state_usable() || state_->primary == options_.name) return {};
  return {Role::Kind::kStandby, state_->epoch, state_->primary};
}

std::string GroupMember::describe_unavailability(TimePoint now) const {
  if (!is_state_confirmed_)
    return has_etcd_lost_state_ ? describe_etcd_fault() : "etcd is unavailable";
  std::vector<std::string> unreachable;
  std::vector<std::string> with_store;
  std::string absent_store_reason;
  for (const std::string& name : options_.members) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (name != options_.name && peer == nullptr) {
      unreachable.push_back(name);
    } else if (!(peer != nullptr ? peer->disk : disk_).is_empty()) {
      with_store.push_back(name);
    } else if (!state_ && (peer != nullptr ? peer->disk : disk_).is_damaged) {
      return fmt::format(
          "the store of member {} is damaged, and may be the last copy; stop that member, save its "
          "files with `rangefs export --salvage`, and start it with an empty data directory",
          name);
    } else if (const DiskState& disk = peer != nullptr ? peer->disk : disk_;
               !disk.expected_store_id.empty()) {
      absent_store_reason = describe_expected_store(name, disk);
    }
  }
  if (!state_) {
    if (!unreachable.empty()) {
      return fmt::format("a new group needs all its members; unreachable: {}",
                         fmt::join(unreachable, ", "));
    }
    if (!absent_store_reason.empty() && with_store.size() <= 1) return absent_store_reason;
    return fmt::format("a new group needs exactly one store; members with a store: [{}]",
                       fmt::join(with_store, ", "));
  }
  if (disk_.is_standalone && !is_in_sync(options_.name, disk_)) {
    return "the group already has data, and so has this data directory; use an empty directory to "
           "join the group, or, if the group's data is lost, stop all members and delete its etcd "
           "key to rebuild it from this directory";
  }
  if (holds_other_store(disk_, *state_)) {
    return fmt::format("the data directory holds store {}, but the group has store {}",
                       get_data_store_id(disk_), state_->store_id);
  }
  if (!disk_.accepts_store(state_->store_id)) return describe_expected_store(options_.name, disk_);
  if (state_->epoch < disk_.tail.epoch) {
    return fmt::format("etcd has epoch {}, but the log has epoch {}", state_->epoch,
                       disk_.tail.epoch);
  }
  const bool has_primary = !primary_ && now < election_not_before_;
  if (now < get_lease_deadline() ||
      (has_primary && now - primary_lease_time_ < options_.timing.lease)) {
    return {};
  }
  if (std::string fault = describe_etcd_fault(); !fault.empty()) return fault;
  if (has_peer_of_later_epoch(now)) return kOutdatedKeyMessage;
  for (const std::string& name : options_.members) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (name == options_.name ? disk_.lacks_snapshot_space
                              : peer != nullptr && peer->disk.lacks_snapshot_space) {
      return fmt::format(
          "{0} has no space for a snapshot beside its previous copy; add space, or back up the "
          "primary and restart {0} with an empty data directory",
          name);
    }
  }
  if (has_primary && election_not_before_ > now + options_.timing.lease) {
    return fmt::format(
        "the primary {} may hold a lease of up to {} ms from this member's previous process; "
        "waiting for its end, or for a restart of that member",
        state_->primary, options_.previous_lease / std::chrono::milliseconds{1});
  }
  if (has_primary) return fmt::format("the primary {} does not hold its lease", state_->primary);
  if (is_in_sync(options_.name, disk_) && disk_.tail.position < state_->min_commit_position) {
    return "this data directory lacks committed entries, so it is an older image; waiting for a "
           "member that has them";
  }
  for (const std::string& name : options_.members) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (primary_ && peer != nullptr && !may_stream_to(peer->protocol_version)) {
      return fmt::format("waiting for a standby; {0} runs an earlier version, so upgrade {0}",
                         name);
    }
    if (primary_ && peer != nullptr && is_in_sync(name, peer->disk) &&
        find_standby({name, peer->disk.disk_id}) != nullptr &&
        find_standby({name, peer->disk.disk_id})->has_stream_failed && !is_established()) {
      return fmt::format(
          "{0} cannot continue this log, and may hold the only other copy; start another member, "
          "or restart {0} with an empty data directory",
          name);
    }
  }
  if (!is_etcd_available_) return "the in-sync set or primary must change, but etcd is unavailable";
  std::vector<std::string> missing;
  std::ranges::copy_if(unreachable, std::back_inserter(missing), [&](const std::string& name) {
    return std::ranges::count(state_->in_sync, name, &Replica::name) > 0;
  });
  if (!is_disk_verified_ && !missing.empty()) {
    return fmt::format(
        "waiting for a primary; after a restart, this data directory may be older than those of "
        "the unreachable in-sync members: [{}]; start them, with an empty data directory if one "
        "has lost its disk",
        fmt::join(missing, ", "));
  }
  return fmt::format("{}; unreachable members: [{}]",
                     primary_ ? "waiting for an in-sync standby" : "waiting for a primary",
                     fmt::join(unreachable, ", "));
}

}  // namespace rangefs

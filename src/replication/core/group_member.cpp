#include "replication/core/group_member.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/check.h"
#include "replication/core/election.h"
#include "replication/core/unavailability.h"
#include "storage/log_position.h"

namespace rangefs {
namespace {

/// The other voters that had gone silent by `time`.
std::set<std::string> list_silent_voters(const GroupView& view, TimePoint time) {
  std::set<std::string> names;
  for (const Replica& voter : view.state->in_sync) {
    const auto link = view.links.find(voter.name);
    if (voter.name != view.options.name &&
        (link == view.links.end() ||
         link->second.receive_time <= time - view.options.timing.standby_timeout / 2)) {
      names.insert(voter.name);
    }
  }
  return names;
}

}  // namespace

GroupMember::GroupMember(GroupMemberOptions options, TimePoint now)
    : view_{.options = options,
            .members = std::move(options.members),
            .progress = options.previous_progress,
            .resume_time = now},
      promise_(view_.options, now),
      load_(view_.options.timing.lag_tolerance / 2),
      next_heartbeat_time_(now),
      timer_run_time_(now) {
  RANGEFS_CHECK(view_.options.members.size() >= 2 && view_.options.process_id != 0);
  RANGEFS_CHECK(std::ranges::count(view_.options.members, view_.options.name) == 1);
}

GroupEffects GroupMember::run_timers(const DiskState& disk, TimePoint now) {
  if (is_process_rolled_back_) return {};
  const GroupTiming& timing = view_.options.timing;
  if (now - timer_run_time_ > timing.standby_timeout / 2) view_.resume_time = now;
  detect_suspension(now);
  if (primary_) {
    primary_->standbys.record_timer_delay(now - timer_run_time_ - timing.get_timer_interval(), now);
  }
  timer_run_time_ = now;
  // Candidates wait for these.
  const auto get_vote = [&] {
    return std::tuple{view_.disk.is_ready, view_.is_disk_verified, promise_.is_promising()};
  };
  const auto previous_vote = get_vote();
  update_disk(disk, now);
  // Only this process writes entries of its epoch. A voter that has restarted has forgotten its
  // later heartbeats, but not those.
  if (primary_ && view_.disk.is_ready && view_.has_voter_ahead(now)) {
    record_process_rollback();
    return {};
  }
  promise_.run_timers(view_, now);
  if (get_vote() != previous_vote) next_heartbeat_time_ = now;

  const Election election(view_, promise_, now);
  if (!primary_ && election.may_promote()) promote(now);
  std::optional<GroupState> desired;
  if (primary_) {
    desired = run_primary_timers(now);
  } else {
    if (const Heartbeat* peer = election.find_better_candidate()) release_epoch(peer->sender, now);
    if (view_.is_state_confirmed) {
      desired = view_.state ? election.plan_claim() : election.plan_bootstrap();
    }
  }

  update_progress();
  GroupEffects effects;
  effects.etcd_request = view_.etcd.plan_request(view_.state, std::move(desired),
                                                 view_.is_state_confirmed, timing, now);
  if (primary_ && effects.etcd_request && effects.etcd_request->desired) {
    primary_->commits.record_proposal(*effects.etcd_request->desired);
  }
  if (now >= next_heartbeat_time_) effects.heartbeats = make_heartbeats(now);
  return effects;
}

// After the other voters have gone silent, one of them would have to return before any commit. A
// busy host's stall must not stop that group.
void GroupMember::detect_suspension(TimePoint now) {
  const GroupTiming& timing = view_.options.timing;
  const Duration stall_duration = now - timer_run_time_;
  if (!view_.state || stall_duration <= timing.get_stall_timeout()) return;
  std::set<std::string> silent_voters = list_silent_voters(view_, timer_run_time_);
  const bool has_contact = std::ranges::any_of(view_.state->in_sync, [&](const Replica& voter) {
    return voter.name != view_.options.name && !silent_voters.contains(voter.name);
  });
  if (has_contact && view_.state->commits_on_majority && !view_.suspension_time) {
    view_.cut_off_voters = std::move(silent_voters);
  }
  if (has_contact || stall_duration > timing.disk_timeout) record_suspension(now);
}

void GroupMember::end_suspension() {
  view_.suspension_time.reset();
  view_.cut_off_voters.clear();
}

Duration GroupMember::get_timer_interval() const {
  const bool is_commit_pending =
      may_remove_standby() &&
      primary_->commits.get_positions().with_local_disk < view_.disk.tail.position;
  const GroupTiming& timing = view_.options.timing;
  return is_commit_pending ? timing.get_probe_interval() : timing.get_timer_interval();
}

void GroupMember::update_disk(const DiskState& disk, TimePoint now) {
  if (disk.disk_id != view_.disk.disk_id) {
    next_heartbeat_time_ = now;
    view_.is_disk_verified = false;
    step_down({}, now);  // A snapshot of the previous role began just as a claim took effect.
  }
  if (primary_ && disk.durable_position > view_.disk.durable_position) {
    primary_->switchover.record_disk_progress(now);
  }
  view_.disk = disk;
  if (view_.disk.is_promoted && !primary_) view_.disk.is_ready = false;
  if (verification_target_ && view_.disk.is_ready &&
      view_.disk.tail.epoch == verification_target_->epoch &&
      view_.disk.durable_position >= verification_target_->position) {
    view_.is_disk_verified = true;
    end_suspension();
  }
}

void GroupMember::update_progress() {
  const DiskState& disk = view_.disk;
  if (!view_.is_state_usable() || disk.is_empty()) return;
  GroupProgress& progress = view_.progress;
  progress.epoch = view_.state->epoch;
  progress.version = view_.state->version;
  const uint64_t position =
      std::max({view_.state->min_commit_position, disk.received_commit_position,
                primary_ ? primary_->commits.get_committed_position(view_) : 0});
  // The logs that end in one epoch are prefixes of each other.
  if (get_epoch(position) == disk.tail.epoch) {
    progress.committed_position =
        std::max(progress.committed_position, std::min(position, disk.tail.position));
  }
}

std::vector<Heartbeat> GroupMember::make_heartbeats(TimePoint now) {
  heartbeat_time_ = now;
  next_heartbeat_time_ = now + view_.options.timing.get_heartbeat_interval();
  Heartbeat heartbeat{.sender = view_.options.name,
                      .process_id = view_.options.process_id,
                      .sequence = ++heartbeat_sequence_,
                      .send_time = now,
                      .state = view_.state,
                      .disk = view_.disk,
                      .is_primary = primary_.has_value(),
                      .is_etcd_available = view_.etcd.accepts_writes(),
                      .protocol_version = view_.options.protocol_version,
                      .stall_fraction = load_.get_stall_fraction(),
                      .holds_lease = may_serve() && now < get_lease_deadline(),
                      .is_state_confirmed = view_.is_state_confirmed,
                      .final_commit = view_.final_commit,
                      .progress = view_.progress,
                      .configured_members = view_.options.members};
  for (const auto& member : view_.unlisted_members) {
    heartbeat.unlisted_members.push_back(member.first);
  }
  promise_.fill_heartbeat(heartbeat);
  if (primary_) {
    primary_->standbys.record_sent_heartbeats(now);
    heartbeat.slow_members = list_slow_standbys(now);
    heartbeat.lags = list_lags(now);
  } else if (now < slow_handover_time_ + view_.options.timing.lease) {
    heartbeat.slow_members = {view_.options.name};
  }
  std::vector<Heartbeat> heartbeats;
  for (const std::string& name : view_.members) {
    if (name == view_.options.name) continue;
    const auto peer = view_.peers.find(name);
    heartbeat.recipient = name;
    heartbeat.is_disk_verified = view_.is_disk_verified && !view_.cut_off_voters.contains(name);
    heartbeat.echo_process_id = peer == view_.peers.end() ? 0 : peer->second.process_id;
    heartbeat.echo_sequence = peer == view_.peers.end() ? 0 : peer->second.sequence;
    heartbeat.echo_time = peer == view_.peers.end() ? TimePoint{} : peer->second.send_time;
    heartbeat.echo_delay = now - view_.links[name].receive_time;
    heartbeat.loss_fraction = view_.links[name].loss.get_fraction();
    heartbeat.peer_round_trip = Duration::max();
    for (const std::string& other : view_.members) {
      if (other == name) continue;
      heartbeat.peer_round_trip =
          std::min(heartbeat.peer_round_trip, view_.get_round_trip(other, now));
    }
    heartbeats.push_back(heartbeat);
  }
  return heartbeats;
}

void GroupMember::receive_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  if (heartbeat.recipient != view_.options.name || heartbeat.sender == view_.options.name ||
      !view_.is_member(heartbeat.sender)) {
    return;
  }
  if (heartbeat.echo_process_id == view_.options.process_id &&
      heartbeat.echo_sequence > heartbeat_sequence_) {
    record_process_rollback();
  }
  if (is_process_rolled_back_) return;
  detect_suspension(now);
  Heartbeat& latest = view_.peers[heartbeat.sender];
  GroupView::Link& link = view_.links[heartbeat.sender];
  if (latest.process_id != heartbeat.process_id) {
    next_heartbeat_time_ = now;
    // Of two processes with one name, the member is the one that receives its heartbeats.
    if (find_reachable_peer(heartbeat.sender, now) != nullptr &&
        (heartbeat.echo_process_id != view_.options.process_id ||
         heartbeat.echo_time <= latest.echo_time)) {
      return;
    }
    link.process_time = now;
    if (primary_) primary_->standbys.drop_lease(heartbeat.sender);
  } else if (heartbeat.sequence <= latest.sequence) {
    return;
  }
  // A standby that was suspended waits for the answer.
  if (primary_ && now - link.receive_time > view_.options.timing.get_stall_timeout()) {
    next_heartbeat_time_ = now;
  }
  link.receive_time = now;
  if (heartbeat.echo_time != latest.echo_time) {
    link.round_trip = std::max(now - heartbeat.echo_time - heartbeat.echo_delay, Duration{});
  }
  latest = heartbeat;
  for (const std::string& name : heartbeat.configured_members) {
    if (!view_.is_configured(name)) view_.unlisted_members[name] = false;
  }
  if (heartbeat.state) adopt_state(*heartbeat.state, now);
  if (view_.state) confirm_state_by_peers(now);
  if (view_.state && heartbeat.state && heartbeat.state->store_id == view_.state->store_id) {
    view_.final_commit = std::max(view_.final_commit, heartbeat.final_commit);
  }
  // An elected member waits for the echo. See VoteCount.
  if (view_.state && !heartbeat.is_primary &&
      view_.state->primary_process_id == heartbeat.process_id &&
      echoed_epoch_ < view_.state->epoch && heartbeat.state &&
      heartbeat.state->epoch == view_.state->epoch) {
    echoed_epoch_ = view_.state->epoch;
    next_heartbeat_time_ = now;
  }

  if (promise_.receive_heartbeat(view_, heartbeat, now)) {
    next_heartbeat_time_ = now;
    // This heartbeat was sent after this process started, so its tail covers every entry that an
    // earlier process acknowledged. The same goes for a suspension.
    if (!verification_target_ && heartbeat.disk.tail.epoch == view_.state->epoch &&
        heartbeat.echo_time >= view_.suspension_time.value_or(TimePoint::min())) {
      verification_target_ = heartbeat.disk.tail;
    }
  }
  if (is_primary_of(heartbeat.lease_epoch) && heartbeat.echo_time >= link.process_time &&
      !view_.cut_off_voters.contains(heartbeat.sender) &&
      primary_->standbys.record_lease({heartbeat.sender, heartbeat.disk.disk_id},
                                      heartbeat.lease_expiry, now)) {
    advance_commit_position(now);
  }
}

void GroupMember::record_later_process(TimePoint now) {
  // The later process had to end this epoch before it could commit anything.
  if (primary_) return;
  view_.is_disk_verified = false;
  verification_target_.reset();
  next_heartbeat_time_ = now;
}

void GroupMember::record_suspension(TimePoint now) {
  view_.suspension_time = now;
  verification_target_.reset();
  next_heartbeat_time_ = now;
}

void GroupMember::record_process_rollback() {
  is_process_rolled_back_ = true;
  primary_.reset();
}

void GroupMember::receive_exit_notice(const ExitNotice& notice, TimePoint now) {
  if (!primary_ && promise_.receive_exit_notice(view_, notice, now)) next_heartbeat_time_ = now;
}

// Without etcd, all the other members together know every epoch that has begun, unless one of them
// has restarted too, or knows of a member that this one does not ask.
void GroupMember::confirm_state_by_peers(TimePoint now) {
  if (view_.is_state_confirmed) return;
  const auto is_member = [&](const std::string& name) { return view_.is_member(name); };
  view_.is_state_confirmed = std::ranges::all_of(view_.members, [&](const auto& name) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    return name == view_.options.name ||
           (peer != nullptr && peer->is_state_confirmed && peer->state &&
            peer->state->epoch <= view_.state->epoch &&
            std::ranges::all_of(peer->configured_members, is_member) &&
            std::ranges::all_of(peer->unlisted_members, is_member));
  });
}

// The second request has begun after the last process with that name in its configuration has
// ended, so its answer has every epoch in which that process committed.
void GroupMember::expire_unlisted_members() {
  std::erase_if(view_.unlisted_members, [](const auto& member) { return member.second; });
  for (auto& member : view_.unlisted_members) {
    member.second = std::ranges::none_of(view_.peers, [&](const auto& peer) {
      return view_.is_member(peer.first) &&
             std::ranges::count(peer.second.configured_members, member.first) > 0;
    });
  }
}

void GroupMember::receive_etcd_reply(const EtcdReply& reply, TimePoint now) {
  view_.etcd.receive_reply(reply, view_.state.has_value(), now);
  if (primary_ && reply.is_without_effect) primary_->commits.withdraw_last_proposal();
  view_.is_state_confirmed |= view_.etcd.is_available();
  if (!view_.etcd.is_available() || !reply.state) return;
  adopt_state(*reply.state, now);
  expire_unlisted_members();
}

void GroupMember::adopt_state(const GroupState& state, TimePoint now) {
  if (view_.state && !state.is_later_than(*view_.state)) return;
  // `step_down` adopts it. Any member may learn of a state late.
  if (primary_ && primary_->claim.record_state(state)) return begin_handover(state.primary, now);
  if (!view_.state || state.epoch != view_.state->epoch) {
    primary_.reset();
    verification_target_.reset();
    promise_.begin_epoch(view_, state, now);
  }
  if (view_.state && view_.state->in_sync != state.in_sync) view_.cut_off_voters.clear();
  view_.state = state;
  view_.members = view_.options.members;
  for (const Replica& voter : state.in_sync) {
    if (!view_.is_member(voter.name)) view_.members.push_back(voter.name);
  }
  next_heartbeat_time_ = now;
  if (!primary_) return;
  primary_->commits.settle_proposals();
  advance_commit_position(now);
}

void GroupMember::promote(TimePoint now) {
  primary_.emplace(
      Primary{{view_, now}, CommitTracker{now}, SwitchoverPolicy{now}, InSyncSetPlanner{now}});
  for (const auto& [name, peer] : view_.peers) {
    if (std::ranges::count(peer.slow_members, name) > 0) {
      primary_->standbys.get_detector().record_slow_predecessor(name, slow_handover_time_, now);
    }
  }
  view_.is_disk_verified = true;
  next_heartbeat_time_ = now;
}

std::optional<GroupState> GroupMember::run_primary_timers(TimePoint now) {
  auto& [standbys, commits, switchover, planner, history, claim] = *primary_;
  if (view_.has_suspension_witness(view_.disk.tail, now)) end_suspension();
  record_local_position(view_.state->epoch, view_.disk.tail.position, now);
  advance_commit_position(now);
  history.record_position(commits.get_committed_position(view_), now);
  if (commits.may_serve()) standbys.detect_slow_members(view_, load_, now);
  if (const auto decision = switchover.plan_switchover(view_, standbys, commits, now)) {
    if (decision->is_primary_slow) slow_handover_time_ = now;
    step_down(decision->successor, now);
    handover_ = decision;
    return std::nullopt;
  }
  if (!commits.get_epoch_start() || claim.get_accepted_state()) return std::nullopt;
  standbys.update_targets(view_, *commits.get_epoch_start(), now);
  if (may_remove_standby() && standbys.needs_probe(view_, now)) {
    next_heartbeat_time_ =
        std::min(next_heartbeat_time_, heartbeat_time_ + view_.options.timing.get_probe_interval());
  }
  std::optional<GroupState> state = planner.plan_state(view_, standbys, commits, now);
  commits.set_planned_state(state);
  advance_commit_position(now);
  if (auto claimed = commits.may_serve() ? claim.plan_state(view_, standbys, now) : std::nullopt) {
    return claimed;
  }
  return state && commits.may_propose(view_, standbys, *state) ? state : std::nullopt;
}

void GroupMember::set_epoch_start(Epoch epoch, uint64_t position) {
  if (is_primary_of(epoch)) primary_->commits.set_epoch_start(position);
}

void GroupMember::record_acknowledgement(Epoch epoch, const Replica& replica, uint64_t position,
                                         TimePoint now) {
  if (!is_primary_of(epoch)) return;
  primary_->standbys.record_acknowledgement(replica, position, now);
  advance_commit_position(now);
}

void GroupMember::record_local_position(Epoch epoch, uint64_t position, TimePoint now) {
  if (!is_primary_of(epoch) || !view_.state->is_single_copy) return;
  primary_->commits.record_local_position(position);
  advance_commit_position(now);
}

void GroupMember::record_stream_failure(Epoch epoch, const std::string& name) {
  if (is_primary_of(epoch)) primary_->standbys.record_stream_failure(name);
}

tl::expected<std::string, std::string> GroupMember::find_successor(const std::string& name,
                                                                   TimePoint now) const {
  if (primary_) return select_successor(view_, primary_->standbys, name, now);
  return tl::make_unexpected(fmt::format("{} is not the primary", view_.options.name));
}

void GroupMember::begin_handover(const std::string& successor, TimePoint now) {
  if (primary_)
    primary_->switchover.request_switchover(successor,
                                            now + view_.options.timing.get_stall_timeout());
}

void GroupMember::step_down(const std::string& successor, TimePoint now) {
  if (!primary_) return;
  if (!get_planned_successor().empty()) slow_handover_time_ = now;
  // After a suspension, this process may not know its last commit.
  if (is_established() && !view_.suspension_time) {
    view_.final_commit = {view_.state->epoch, get_commit_positions().with_local_disk};
  }
  const std::optional<GroupState> claimed_state = primary_->claim.get_accepted_state();
  primary_.reset();
  // Otherwise the successor would keep this member in sync, and wait for its store to reopen.
  if (view_.disk.is_promoted) view_.disk.is_ready = false;
  release_epoch(successor, now);
  if (claimed_state) adopt_state(*claimed_state, now);
}

void GroupMember::release_epoch(const std::string& successor, TimePoint now) {
  promise_.release_epoch(view_, successor, now);
  next_heartbeat_time_ = now;
}

bool GroupMember::may_overwrite(const Replica& replica) const {
  if (!primary_) return false;
  // In these cases a voter keeps its copy until the snapshot is complete: see `must_keep_store`. No
  // third member can take its place in a group of two, or before it has completed a majority.
  return is_established() || view_.options.members.size() == 2 ||
         view_.state->commits_on_majority || std::ranges::count(view_.state->in_sync, replica) == 0;
}

bool GroupMember::must_keep_store(TimePoint now) const {
  // The first standby of a former single server has never held a copy that counted.
  if (!view_.state || view_.state->is_single_copy ||
      (view_.disk.is_empty() && !view_.disk.is_damaged))
    return false;
  // All in-sync standbys may need a snapshot at once.
  if (view_.is_in_sync(view_.options.name, view_.disk)) return true;
  return std::ranges::none_of(view_.state->in_sync, [&](const Replica& replica) {
    const Heartbeat* peer = view_.find_reachable_peer(replica.name, now);
    return replica.name != view_.state->primary && peer != nullptr &&
           view_.is_in_sync(replica.name, peer->disk);
  });
}

bool GroupMember::is_listed_as_voter() const {
  return view_.state &&
         std::ranges::count(view_.state->in_sync, view_.options.name, &Replica::name) > 0;
}

bool GroupMember::is_indispensable(TimePoint now) const {
  return is_listed_as_voter() &&
         std::ranges::none_of(view_.state->in_sync, [&](const Replica& voter) {
           const Heartbeat* peer = find_reachable_peer(voter.name, now);
           return voter.name != view_.state->primary && peer != nullptr &&
                  !peer->disk.is_pool_stalled;
         });
}

uint64_t GroupMember::get_primary_used_bytes(TimePoint now) const {
  const Heartbeat* peer = view_.state ? find_reachable_peer(view_.state->primary, now) : nullptr;
  return peer != nullptr ? peer->disk.pool_used_bytes : UINT64_MAX;
}

bool GroupMember::may_stream_to(uint32_t protocol_version) const {
  return primary_ ? view_.may_stream_to(protocol_version)
                  : protocol_version >= view_.options.protocol_version;
}

bool GroupMember::is_rebuilt_without_all_copies() const {
  return primary_ && view_.state->in_sync.size() == 1 && !view_.state->is_single_copy &&
         std::ranges::any_of(view_.options.members, [&](const std::string& name) {
           const auto peer = view_.peers.find(name);
           return name != view_.options.name &&
                  (peer == view_.peers.end() || peer->second.disk.is_empty());
         });
}

Role GroupMember::get_role() const {
  if (primary_) return {Role::Kind::kPrimary, view_.state->epoch, view_.options.name};
  if (is_process_rolled_back_ || !view_.is_state_usable() ||
      view_.state->primary == view_.options.name)
    return {};
  return {Role::Kind::kStandby, view_.state->epoch, view_.state->primary};
}

std::optional<uint64_t> GroupMember::find_primary_position(TimePoint time, TimePoint now) const {
  const Heartbeat* peer =
      view_.state ? view_.find_reachable_peer(view_.state->primary, now) : nullptr;
  if (peer == nullptr || peer->echo_time < time || !peer->is_primary || !peer->holds_lease ||
      peer->is_service_starting) {
    return std::nullopt;
  }
  return peer->disk.tail.position;
}

bool GroupMember::is_primary_serving(TimePoint now) const {
  if (primary_) return may_serve() && now < get_lease_deadline();
  const Heartbeat* peer =
      view_.state ? view_.find_reachable_peer(view_.state->primary, now) : nullptr;
  return peer != nullptr && peer->holds_lease && peer->state &&
         peer->state->epoch == view_.state->epoch;
}

std::vector<std::string> GroupMember::list_slow_standbys(TimePoint now) const {
  if (!primary_) {
    const Heartbeat* peer =
        view_.state ? view_.find_reachable_peer(view_.state->primary, now) : nullptr;
    return peer != nullptr && peer->is_primary ? peer->slow_members : std::vector<std::string>{};
  }
  std::vector<std::string> names;
  std::ranges::copy_if(view_.members, std::back_inserter(names), [&](const std::string& name) {
    return primary_->standbys.get_detector().is_standby_slow(name);
  });
  return names;
}

std::vector<std::string> GroupMember::list_commit_blockers(TimePoint now) const {
  if (!primary_) return {};
  return primary_->commits.list_blockers(view_, primary_->standbys, now);
}

std::map<std::string, Duration> GroupMember::list_lags(TimePoint now) const {
  if (!primary_) {
    return is_primary_serving(now) ? view_.peers.at(view_.state->primary).lags
                                   : std::map<std::string, Duration>{};
  }
  if (!is_established()) return {};
  const CommitHistory& history = primary_->history;
  std::map<std::string, Duration> lags = {
      {view_.options.name, history.get_lag(view_.disk.durable_position, now)}};
  for (const auto& [name, standby] : primary_->standbys.get_standbys()) {
    if (now >= standby.lease_expiry) continue;  // Its disk may be gone.
    lags[name] = history.get_lag(standby.acknowledged_position, now);
  }
  return lags;
}

CommitPositions GroupMember::get_commit_positions() const {
  return primary_ ? primary_->commits.get_positions() : CommitPositions{};
}

TimePoint GroupMember::get_lease_deadline() const {
  if (!primary_) return TimePoint::min();
  return primary_->commits.get_lease_deadline(view_, primary_->standbys);
}

std::string GroupMember::describe_unavailability(TimePoint now) const {
  return explain_unavailability(view_, promise_, primary_ ? &primary_->standbys : nullptr,
                                primary_ ? &primary_->commits : nullptr, now);
}

}  // namespace rangefs

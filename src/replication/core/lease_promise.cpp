#include "replication/core/lease_promise.h"

#include <algorithm>

namespace rangefs {

LeasePromise::LeasePromise(const GroupMemberOptions& options, TimePoint now)
    // The previous process may have granted a lease just before it ended.
    : election_not_before_(now + std::max(options.timing.lease, options.previous_lease)),
      promise_expiry_(election_not_before_),
      previous_lease_expiry_(now + options.previous_lease),
      non_primary_members_{options.name} {}

bool LeasePromise::receive_heartbeat(const GroupView& view, const Heartbeat& heartbeat,
                                     TimePoint now) {
  if (heartbeat.echo_process_id == view.options.process_id && !heartbeat.is_primary) {
    non_primary_members_.insert(heartbeat.sender);
  }
  if (!view.state) return false;
  const Epoch epoch = view.state->epoch;
  // The next epoch can overtake a release.
  if (heartbeat.released_epoch > released_epoch_ && heartbeat.released_epoch <= epoch &&
      heartbeat.state && heartbeat.state->store_id == view.state->store_id) {
    accept_release(view, heartbeat.released_epoch, heartbeat.successor, now);
  }
  if (!heartbeat.is_primary || !heartbeat.state || heartbeat.state->epoch != epoch) return false;
  if (heartbeat.holds_lease) primary_lease_time_ = now;
  // A primary that cannot receive heartbeats cannot serve, so it must not delay the election.
  if (!view.is_state_usable() || released_epoch_ == epoch ||
      view.find_reachable_peer(heartbeat.sender, now) == nullptr) {
    return false;
  }
  const Duration lease = view.options.timing.lease;
  postpone_election(now + lease);
  promise_expiry_ = std::max(promise_expiry_.value_or(now), now + lease);
  promised_epoch_ = lease_epoch_ = epoch;
  lease_expiry_ = heartbeat.send_time + lease * 9 / 10;
  return true;
}

bool LeasePromise::receive_exit_notice(const GroupView& view, const ExitNotice& notice,
                                       TimePoint now) {
  if (!view.state || notice.epoch != view.state->epoch ||
      notice.process_id != view.state->primary_process_id || released_epoch_ >= notice.epoch) {
    return false;
  }
  accept_release(view, notice.epoch, {}, now);
  return true;
}

void LeasePromise::accept_release(const GroupView& view, Epoch epoch, const std::string& successor,
                                  TimePoint now) {
  released_epoch_ = epoch;
  successor_ = successor;
  // The primary may have claimed the next epoch for this member. See HandoverClaim.
  const bool is_successor =
      epoch + 1 == view.state->epoch && view.state->primary_process_id == view.options.process_id;
  if (epoch == view.state->epoch || is_successor) election_not_before_ = claim_not_before_ = now;
}

void LeasePromise::begin_epoch(const GroupView& view, const GroupState& state, TimePoint now) {
  epoch_time_ = primary_lease_time_ = now;
  if (state.primary_process_id == view.options.process_id) return;
  postpone_election(now + view.options.timing.lease);
  if (view.state) claim_not_before_ = now + view.options.timing.lease * 5 / 4;
}

void LeasePromise::release_epoch(const GroupView& view, const std::string& successor,
                                 TimePoint now) {
  released_epoch_ = view.state->epoch;
  successor_ = successor;
  postpone_election(now + view.options.timing.lease);  // Lets the other members claim first.
}

void LeasePromise::record_clock_step(Duration step) {
  election_not_before_ += step;
  claim_not_before_ += step;
  if (promise_expiry_) *promise_expiry_ += step;
  if (previous_lease_expiry_) *previous_lease_expiry_ += step;
}

void LeasePromise::run_timers(const GroupView& view, TimePoint now) {
  expire_previous_lease(view, now);
  if (!promised_epoch_ && view.is_state_usable()) promised_epoch_ = view.state->epoch;
  if (promise_expiry_ <= now || (promised_epoch_ && *promised_epoch_ <= released_epoch_)) {
    promise_expiry_.reset();
  }
}

// The lease ends early if its holder has provably stopped serving. A release or a log entry of the
// current epoch shows that the primaries of all earlier epochs have.
void LeasePromise::expire_previous_lease(const GroupView& view, TimePoint now) {
  if (!previous_lease_expiry_) return;
  const bool has_no_holder =
      view.is_state_usable() && (released_epoch_ == view.state->epoch ||
                                 (non_primary_members_.contains(view.state->primary) &&
                                  (view.disk.tail.epoch == view.state->epoch ||
                                   std::ranges::all_of(view.members, [&](const std::string& name) {
                                     return non_primary_members_.contains(name);
                                   }))));
  if (!has_no_holder && now < *previous_lease_expiry_) return;
  previous_lease_expiry_.reset();
  election_not_before_ = std::min(election_not_before_, now + view.options.timing.lease);
  if (promise_expiry_)
    promise_expiry_ = std::min(*promise_expiry_, now + view.options.timing.lease);
}

void LeasePromise::fill_heartbeat(Heartbeat& heartbeat) const {
  heartbeat.is_promising = is_promising();
  heartbeat.lease_epoch = lease_epoch_;
  heartbeat.lease_expiry = lease_expiry_;
  heartbeat.released_epoch = released_epoch_;
  heartbeat.successor = successor_;
}

void LeasePromise::postpone_election(TimePoint time) {
  election_not_before_ = std::max(election_not_before_, time);
}

}  // namespace rangefs

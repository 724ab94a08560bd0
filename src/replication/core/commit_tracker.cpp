#include "replication/core/commit_tracker.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace rangefs {

void CommitTracker::record_local_position(uint64_t position) {
  local_position_ = std::max(local_position_, position);
}

void CommitTracker::record_proposal(const GroupState& state) {
  is_last_proposal_new_ = std::ranges::count(proposed_states_, state) == 0;
  if (is_last_proposal_new_) proposed_states_.push_back(state);
}

void CommitTracker::withdraw_last_proposal() {
  if (std::exchange(is_last_proposal_new_, false) && has_proposals()) proposed_states_.pop_back();
}

CommitTracker::Quorum CommitTracker::compute_quorum(const GroupView& view,
                                                    const StandbyTable& standbys,
                                                    const GroupState& state, TimePoint now) const {
  if (state.is_single_copy) return {{local_position_}, TimePoint::max()};
  if (state.in_sync.size() < 2) return {};
  absl::InlinedVector<uint64_t, 8> positions;
  absl::InlinedVector<TimePoint, 8> expiries;
  for (const Replica& replica : state.in_sync) {
    if (replica.name == view.options.name) continue;
    const auto* standby = standbys.find_standby(replica);
    expiries.push_back(standby != nullptr ? standby->lease_expiry : TimePoint::min());
    // After its promise, a standby may have told a candidate of a shorter log. See VoteCount.
    positions.push_back(now < expiries.back() ? standby->acknowledged_position : 0);
  }
  std::ranges::sort(positions, std::greater{});
  std::ranges::sort(expiries, std::greater{});
  const size_t standby_count = state.get_quorum_size() - 1;
  return {{positions[standby_count - 1], state.commits_on_majority ? positions[standby_count] : 0},
          expiries[standby_count - 1]};
}

void CommitTracker::advance_position(const GroupView& view, const StandbyTable& standbys,
                                     TimePoint now) {
  CommitPositions least{UINT64_MAX, UINT64_MAX};
  visit_states(view, [&](const GroupState& state) {
    const CommitPositions positions = compute_quorum(view, standbys, state, now).positions;
    least = {std::min(least.with_local_disk, positions.with_local_disk),
             std::min(least.without_local_disk, positions.without_local_disk)};
  });
  // Entries of earlier epochs commit only with the epoch record, which orders this log after the
  // logs of all earlier primaries. Standbys that are all the other voters suffice for that.
  const uint64_t ordering_position = view.state->commits_on_majority
                                         ? least.get_committed(view.disk.durable_position)
                                         : least.with_local_disk;
  if (epoch_start_ && (is_established() || ordering_position >= *epoch_start_)) {
    if (least.with_local_disk > positions_.with_local_disk) commit_time_ = now;
    positions_ = {std::max(positions_.with_local_disk, least.with_local_disk),
                  std::max(positions_.without_local_disk, least.without_local_disk)};
    if (!may_serve_ && least.with_local_disk >= *epoch_start_) {
      may_serve_ = view.state->log_protocol_version >= view.options.protocol_version &&
                   !view.has_older_member(list_participants(view));
    }
  }
  if (positions_.with_local_disk >= view.disk.durable_position) commit_time_ = now;
}

bool CommitTracker::may_propose(const GroupView& view, const StandbyTable& standbys,
                                const GroupState& state) const {
  size_t complete_count = 0;
  for (const Replica& replica : state.in_sync) {
    const bool is_voter = std::ranges::count(view.state->in_sync, replica) > 0;
    const auto* standby = standbys.find_standby(replica);
    uint64_t position = standby != nullptr ? standby->acknowledged_position : 0;
    uint64_t required_position = positions_.with_local_disk;
    if (replica.name == view.options.name) {
      position = view.disk.durable_position;
      required_position = positions_.without_local_disk;
    }
    if (!is_voter && position < *epoch_start_) return false;
    if ((is_voter && !view.state->commits_on_majority) ||
        position >= std::max(required_position, *epoch_start_)) {
      ++complete_count;
    }
  }
  return complete_count >= state.get_quorum_size();
}

std::vector<Replica> CommitTracker::list_participants(const GroupView& view) const {
  std::vector<Replica> replicas;
  visit_states(view, [&](const GroupState& state) {
    for (const Replica& replica : state.in_sync) {
      if (std::ranges::count(replicas, replica) == 0) replicas.push_back(replica);
    }
  });
  return replicas;
}

std::vector<std::string> CommitTracker::list_blockers(const GroupView& view,
                                                      const StandbyTable& standbys,
                                                      TimePoint now) const {
  const uint64_t committed = get_committed_position(view);
  if (committed >= view.disk.tail.position) return {};
  std::vector<std::string> names;
  for (const Replica& replica : list_participants(view)) {
    const auto* standby = standbys.find_standby(replica);
    if (replica.name == view.options.name
            ? view.disk.durable_position <= committed
            : standby == nullptr || standby->acknowledged_position <= committed ||
                  standby->lease_expiry <= now) {
      names.push_back(replica.name);
    }
  }
  return names;
}

TimePoint CommitTracker::get_lease_deadline(const GroupView& view,
                                            const StandbyTable& standbys) const {
  if (!is_established()) return TimePoint::min();
  TimePoint deadline = TimePoint::max();
  visit_states(view, [&](const GroupState& state) {
    deadline = std::min(deadline, compute_quorum(view, standbys, state, {}).lease_expiry);
  });
  return deadline;
}

}  // namespace rangefs

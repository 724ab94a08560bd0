#include "replication/core/handover_claim.h"

#include <algorithm>

namespace rangefs {

std::optional<GroupState> HandoverClaim::plan_state(const GroupView& view,
                                                    const StandbyTable& standbys, TimePoint now) {
  const Heartbeat* peer = view.find_reachable_peer(successor_, now);
  if (peer == nullptr || !view.is_in_sync(successor_, peer->disk)) return std::nullopt;
  GroupState state = *view.state;
  ++state.version;
  ++state.epoch;
  state.primary = successor_;
  state.primary_process_id = peer->process_id;
  // Otherwise the successor waits for this member's store to reopen. See `Election::plan_claim`.
  std::vector<Replica> in_sync;
  std::ranges::copy_if(state.in_sync, std::back_inserter(in_sync), [&](const Replica& voter) {
    return voter.name == successor_ || standbys.is_healthy(view, voter, now);
  });
  if (in_sync.size() >= 2 && !state.commits_on_majority && peer->is_disk_verified) {
    state.in_sync = std::move(in_sync);
  }
  if (std::ranges::count(proposed_states_, state) == 0) proposed_states_.push_back(state);
  return state;
}

bool HandoverClaim::record_state(const GroupState& state) {
  if (std::ranges::count(proposed_states_, state) == 0) {
    proposed_states_.clear();
    return false;
  }
  accepted_state_ = state;
  return true;
}

}  // namespace rangefs

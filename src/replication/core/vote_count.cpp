#include "replication/core/vote_count.h"

namespace rangefs {
namespace {

/// The least number of voters that includes a member of every quorum.
size_t get_blocking_size(const GroupState& state) {
  return state.in_sync.size() - state.get_quorum_size() + 1;
}

}  // namespace

// The echo shows that the sender was alive after the candidate had learned of the epoch. A later
// process of that voter can therefore confirm no earlier state.
bool VoteCount::has_ended_promise(const GroupView& view, const LeasePromise& promise,
                                  Purpose purpose, const Heartbeat& peer) {
  if (peer.is_primary || peer.is_promising) return false;
  return purpose == Purpose::kClaim || (peer.state && peer.state->epoch == view.state->epoch &&
                                        peer.echo_time >= promise.get_epoch_time());
}

VoteCount VoteCount::count_votes(const GroupView& view, const LeasePromise& promise,
                                 Purpose purpose, TimePoint now) {
  VoteCount count{.reported_count = 1, .verified_count = view.is_disk_verified ? 1U : 0U};
  for (const Replica& voter : view.state->in_sync) {
    if (voter.name == view.options.name) continue;
    const Heartbeat* peer = view.find_reachable_peer(voter.name, now);
    const bool is_ready = peer != nullptr && peer->disk.is_ready;
    if (is_ready && !view.is_in_sync(voter.name, peer->disk)) {
      ++count.replaced_count;
      continue;
    }
    if (!is_ready || !has_ended_promise(view, promise, purpose, *peer)) continue;
    if (purpose == Purpose::kPromotion && peer->disk.tail > view.disk.tail) continue;
    ++count.reported_count;
    if (peer->is_disk_verified) ++count.verified_count;
  }
  count.lacks_state_witness = !view.list_missing_state_witnesses(now).empty();
  return count;
}

bool VoteCount::ends_earlier_epochs(const GroupState& state) const {
  return reported_count >= get_blocking_size(state);
}

// Among all voters, one of the copies of each entry is neither replaced nor an older image.
bool VoteCount::covers_commits(const GroupState& state) const {
  const bool have_all_reported = reported_count + replaced_count == state.in_sync.size();
  return verified_count >= get_blocking_size(state) ||
         (have_all_reported && ends_earlier_epochs(state) && !lacks_state_witness);
}

}  // namespace rangefs

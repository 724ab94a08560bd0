#include "replication/core/election.h"

#include <algorithm>

#include "storage/epoch_id.h"

namespace rangefs {
namespace {

/// Without a state in etcd, nothing records the epochs that followed `disk.tail` on copies that are
/// absent. Backups, clients and a member that returns may still hold their positions. The random
/// part separates two groups that start from the same copy.
Epoch select_first_epoch(const DiskState& disk, Epoch last_known_epoch, uint64_t random_value) {
  if (disk.is_empty()) return 1;
  return std::max(disk.tail.epoch, last_known_epoch) + kMinSkippedEpochCount +
         random_value % kMinSkippedEpochCount;
}

}  // namespace

std::optional<GroupState> Election::plan_bootstrap() const {
  if (!view_.disk.is_ready || view_.disk.store_id.empty() ||
      !view_.disk.accepts_store(view_.disk.store_id))
    return std::nullopt;
  uint32_t log_protocol_version = view_.options.protocol_version;
  Epoch last_known_epoch = view_.progress.epoch;
  // Any member might hold the only copy of the data, so all of them must report.
  for (const std::string& name : view_.members) {
    if (name == view_.options.name) continue;
    const Heartbeat* peer = view_.find_reachable_peer(name, now_);
    if (peer == nullptr || !peer->disk.is_ready || peer->disk.is_damaged) return std::nullopt;
    const DiskState& disk = peer->disk;
    if (!disk.accepts_store(view_.disk.store_id)) return std::nullopt;
    if (disk.is_empty()) {
      if (view_.disk.is_empty() && name < view_.options.name) return std::nullopt;
      continue;
    }
    // Copies of one store are comparable only if a group wrote them.
    if (disk.store_id != view_.disk.store_id || view_.disk.is_standalone || disk.is_standalone ||
        std::tie(disk.tail, view_.options.name) > std::tie(view_.disk.tail, name)) {
      return std::nullopt;
    }
    last_known_epoch = std::max(last_known_epoch, peer->progress.epoch);
    // A version that holds the same log can apply all its rows.
    if (disk.tail == view_.disk.tail) {
      log_protocol_version = std::min(log_protocol_version, peer->protocol_version);
    }
  }
  return GroupState{
      .version = 1,
      .epoch = select_first_epoch(view_.disk, last_known_epoch, view_.options.process_id),
      .primary = view_.options.name,
      .primary_process_id = view_.options.process_id,
      .store_id = view_.disk.store_id,
      .in_sync = {{view_.options.name, view_.disk.disk_id}},
      .is_single_copy = view_.disk.is_standalone,
      .min_commit_position = view_.disk.durable_position,
      .log_protocol_version = log_protocol_version};
}

const Heartbeat* Election::find_longer_log() const {
  const Heartbeat* longest = nullptr;
  const bool is_complete = reaches_final_commit(view_.state->epoch - (is_elected() ? 1 : 0));
  for (const Replica& replica : view_.state->in_sync) {
    const Heartbeat* peer = view_.find_reachable_peer(replica.name, now_);
    // The final commit vouches only for the next epoch, which a member that is exiting or has
    // restarted would waste.
    if (is_complete && peer != nullptr &&
        (!peer->is_disk_verified || replica.name == view_.state->primary)) {
      continue;
    }
    // A primary that has just handed over as slow must not get the role back.
    if (peer != nullptr && view_.is_in_sync(replica.name, peer->disk) && !peer->is_primary &&
        std::ranges::count(peer->slow_members, replica.name) == 0 &&
        peer->disk.tail > (longest != nullptr ? longest->disk : view_.disk).tail) {
      longest = peer;
    }
  }
  return longest;
}

// The last batches of a primary can arrive after the claim. The release is as safe as that of a
// primary once the previous primary is fenced, and another member knows this epoch.
const Heartbeat* Election::find_better_candidate() const {
  if (!is_elected() || now_ < promise_.get_election_time()) return nullptr;
  const GroupState& state = *view_.state;
  if (state.commits_on_majority &&
      !VoteCount::count_votes(view_, promise_, VoteCount::Purpose::kRelease, now_)
           .ends_earlier_epochs(state)) {
    return nullptr;
  }
  if (!state.commits_on_majority && !view_.is_disk_verified &&
      !has_complete_witness(VoteCount::Purpose::kRelease)) {
    return nullptr;
  }
  const Heartbeat* longest = find_longer_log();
  return longest != nullptr && longest->state && longest->state->epoch == state.epoch ? longest
                                                                                      : nullptr;
}

Duration Election::get_claim_delay(const Heartbeat* longest) const {
  const std::string& own_name = view_.options.name;
  bool is_preferred = std::ranges::none_of(view_.state->in_sync, [&](const Replica& replica) {
    const Heartbeat* peer = view_.find_reachable_peer(replica.name, now_);
    return peer != nullptr && view_.is_in_sync(replica.name, peer->disk) && !peer->is_primary &&
           peer->disk.tail == view_.disk.tail && replica.name < own_name;
  });
  if (promise_.get_released_epoch() == view_.state->epoch && !promise_.get_successor().empty()) {
    is_preferred = promise_.get_successor() == own_name;
  }
  return is_preferred && longest == nullptr ? Duration{} : view_.options.timing.lease / 4;
}

std::optional<GroupState> Election::plan_claim() const {
  if (now_ < promise_.get_election_time() || !view_.is_state_usable() ||
      !view_.is_in_sync(view_.options.name, view_.disk) ||
      !is_log_confirmed(VoteCount::Purpose::kClaim)) {
    return std::nullopt;
  }
  // After a stall of this process, the primary's heartbeats may still wait in a socket.
  if (promise_.get_released_epoch() < view_.state->epoch &&
      now_ < view_.resume_time + 2 * view_.options.timing.get_heartbeat_interval()) {
    return std::nullopt;
  }
  std::vector<Replica> in_sync = {{view_.options.name, view_.disk.disk_id}};
  bool has_reachable_peer = false;
  for (const std::string& name : view_.members) {
    const Heartbeat* peer = view_.find_reachable_peer(name, now_);
    if (peer == nullptr) continue;
    has_reachable_peer = true;
    if (view_.is_in_sync(name, peer->disk) && !peer->is_primary) {
      in_sync.push_back({name, peer->disk.disk_id});
    }
  }
  const Heartbeat* longest = find_longer_log();
  if ((!has_reachable_peer && !view_.state->is_single_copy) || is_elected() ||
      now_ < promise_.get_election_time() + get_claim_delay(longest) ||
      now_ < promise_.get_claim_time()) {
    return std::nullopt;
  }

  if (lacks_recorded_commits()) return std::nullopt;

  // The claim is made on behalf of the longest log, whose member may be unable to reach etcd.
  GroupState state = *view_.state;
  ++state.version;
  ++state.epoch;
  state.primary = longest != nullptr ? longest->sender : view_.options.name;
  state.primary_process_id = longest != nullptr ? longest->process_id : view_.options.process_id;
  // A set of one would make this disk the only one that can recover the group. Voters that may lack
  // committed entries cannot form a smaller set.
  if (in_sync.size() >= 2 && !state.commits_on_majority) state.in_sync = std::move(in_sync);
  return state;
}

bool Election::lacks_recorded_commits() const {
  const Heartbeat* longest = find_longer_log();
  return is_log_confirmed(VoteCount::Purpose::kClaim) &&
         (longest != nullptr ? longest->disk : view_.disk).tail.position <
             view_.get_proven_commit_position(now_);
}

bool Election::is_log_confirmed(VoteCount::Purpose purpose) const {
  if (view_.is_state_outdated(now_)) return false;
  // A longer log gets the claim, or the release.
  const LogTail max_tail =
      purpose == VoteCount::Purpose::kPromotion ? view_.disk.tail : LogTail{.epoch = UINT64_MAX};
  if (!view_.has_suspension_witness(max_tail, now_)) return false;
  if (!view_.state->commits_on_majority)
    return view_.is_disk_verified || has_complete_witness(purpose);
  if (reaches_final_commit(view_.state->epoch - (purpose == VoteCount::Purpose::kClaim ? 0 : 1))) {
    return true;
  }
  return VoteCount::count_votes(view_, promise_, purpose, now_).covers_commits(*view_.state);
}

// A primary that has stepped down needs no votes to vouch for a log, and may have exited since.
bool Election::reaches_final_commit(Epoch epoch) const {
  return view_.state->commits_on_majority && epoch != 0 && view_.final_commit.epoch == epoch &&
         view_.disk.tail >= view_.final_commit;
}

// A restarted process cannot tell whether its disk was restored from an older image. It compares
// its log with a verified replica, or else with the whole in-sync set, as they were after the last
// commit could have happened. An image may also have forgotten a promise, so the witnesses must
// have ended theirs.
bool Election::has_complete_witness(VoteCount::Purpose purpose) const {
  bool has_verified_witness = false;
  bool have_all_reported = true;
  for (const Replica& replica : view_.state->in_sync) {
    if (replica.name == view_.options.name) continue;
    const Heartbeat* peer = view_.find_reachable_peer(replica.name, now_);
    if (peer == nullptr || peer->echo_time < promise_.get_election_time() || !peer->disk.is_ready) {
      have_all_reported = false;
    } else if (view_.is_in_sync(replica.name, peer->disk)) {
      if (purpose != VoteCount::Purpose::kRelease && peer->disk.tail > view_.disk.tail)
        return false;
      const bool has_reported = VoteCount::has_ended_promise(view_, promise_, purpose, *peer);
      have_all_reported &= has_reported;
      has_verified_witness |= has_reported && peer->is_disk_verified;
    }
  }
  return has_verified_witness ||
         (have_all_reported && view_.list_missing_state_witnesses(now_).empty());
}

bool Election::is_elected() const {
  return view_.state && view_.state->primary_process_id == view_.options.process_id &&
         promise_.get_released_epoch() < view_.state->epoch &&
         view_.is_in_sync(view_.options.name, view_.disk);
}

bool Election::may_promote() const {
  // A claim can take effect long after it was sent, and a lease may have been granted in between.
  if (!is_elected() || now_ < promise_.get_election_time()) return false;
  if (view_.state->is_single_copy) return true;
  // Under that lease, an entry can commit that only an earlier process has acknowledged.
  if (!is_log_confirmed(VoteCount::Purpose::kPromotion) ||
      view_.disk.tail.position < view_.get_proven_commit_position(now_)) {
    return false;
  }
  // The epoch record makes every longer log diverge, and an in-sync replica cannot be overwritten.
  // So it is written only once a member that has left the previous epoch is able to follow.
  return std::any_of(view_.members.begin(), view_.members.end(), [&](const auto& name) {
    const Heartbeat* peer = view_.find_reachable_peer(name, now_);
    if (peer == nullptr || !peer->state || peer->state->epoch != view_.state->epoch) return false;
    const DiskState& disk = peer->disk;
    if (view_.is_in_sync(name, disk)) {
      return disk.tail <= view_.disk.tail ||
             (!peer->is_disk_verified && reaches_final_commit(view_.state->epoch - 1));
    }
    return disk.is_ready && !disk.is_standalone && disk.accepts_store(view_.state->store_id) &&
           (disk.is_empty() || disk.store_id == view_.state->store_id);
  });
}

}  // namespace rangefs

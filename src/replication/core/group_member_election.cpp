// How a GroupMember becomes primary. etcd's compare-and-swap decides between candidates.

#include <algorithm>

#include "replication/core/group_member.h"

namespace rangefs {
namespace {

constexpr Epoch kMinSkippedEpochCount = 4096;

/// Without a state in etcd, nothing records the epochs that followed `disk.tail` on copies that are
/// absent. Backups, clients and a member that returns may still hold their positions. The random
/// part separates two groups that start from the same copy.
Epoch select_first_epoch(const DiskState& disk, uint64_t random_value) {
  if (disk.is_empty()) return 1;
  return disk.tail.epoch + kMinSkippedEpochCount + random_value % kMinSkippedEpochCount;
}

}  // namespace

std::optional<GroupState> GroupMember::plan_bootstrap(TimePoint now) const {
  if (!disk_.is_ready || disk_.store_id.empty() || !disk_.accepts_store(disk_.store_id))
    return std::nullopt;
  uint32_t log_protocol_version = options_.protocol_version;
  // Any member might hold the only copy of the data, so all of them must report.
  for (const std::string& name : options_.members) {
    if (name == options_.name) continue;
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (peer == nullptr || !peer->disk.is_ready || peer->disk.is_damaged) return std::nullopt;
    const DiskState& disk = peer->disk;
    if (!disk.accepts_store(disk_.store_id)) return std::nullopt;
    if (disk.is_empty()) {
      if (disk_.is_empty() && name < options_.name) return std::nullopt;
      continue;
    }
    // Copies of one store are comparable only if a group wrote them.
    if (disk.store_id != disk_.store_id || disk_.is_standalone || disk.is_standalone ||
        std::tie(disk.tail, options_.name) > std::tie(disk_.tail, name)) {
      return std::nullopt;
    }
    // A version that holds the same log can apply all its rows.
    if (disk.tail == disk_.tail) {
      log_protocol_version = std::min(log_protocol_version, peer->protocol_version);
    }
  }
  return GroupState{.version = 1,
                    .epoch = select_first_epoch(disk_, options_.process_id),
                    .primary = options_.name,
                    .primary_process_id = options_.process_id,
                    .store_id = disk_.store_id,
                    .in_sync = {{options_.name, disk_.disk_id}},
                    .is_single_copy = disk_.is_standalone,
                    .log_protocol_version = log_protocol_version};
}

bool GroupMember::is_rebuilt_without_all_copies() const {
  return primary_ && state_->in_sync.size() == 1 && !state_->is_single_copy &&
         std::ranges::any_of(options_.members, [&](const std::string& name) {
           const auto peer = peers_.find(name);
           return name != options_.name && (peer == peers_.end() || peer->second.disk.is_empty());
         });
}

const Heartbeat* GroupMember::find_longer_log(TimePoint now) const {
  const Heartbeat* longest = nullptr;
  for (const Replica& replica : state_->in_sync) {
    const Heartbeat* peer = find_reachable_peer(replica.name, now);
    // A primary that has just handed over as slow must not get the role back.
    if (peer != nullptr && is_in_sync(replica.name, peer->disk) && !peer->is_primary &&
        std::ranges::count(peer->slow_members, replica.name) == 0 &&
        peer->disk.tail > (longest != nullptr ? longest->disk : disk_).tail) {
      longest = peer;
    }
  }
  return longest;
}

// The last batches of a primary can arrive after the claim. The previous primary is fenced once the
// promise of this member has expired, so the release is as safe as that of a primary.
void GroupMember::yield_to_longer_log(TimePoint now) {
  if (primary_ || !is_elected() || now < election_not_before_) return;
  if (const Heartbeat* longest = find_longer_log(now)) release_epoch(longest->sender, now);
}

std::optional<GroupState> GroupMember::plan_claim(TimePoint now) const {
  if (now < election_not_before_ || !is_state_usable() || !is_in_sync(options_.name, disk_) ||
      !is_log_confirmed(now)) {
    return std::nullopt;
  }
  std::vector<Replica> in_sync = {{options_.name, disk_.disk_id}};
  bool has_reachable_peer = false;
  bool is_preferred = true;
  const Heartbeat* longest = find_longer_log(now);
  for (const std::string& name : options_.members) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (peer == nullptr) continue;
    has_reachable_peer = true;
    if (!is_in_sync(name, peer->disk) || peer->is_primary) continue;
    in_sync.push_back({name, peer->disk.disk_id});
    if (peer->disk.tail == disk_.tail && name < options_.name) is_preferred = false;
  }
  if (released_epoch_ == state_->epoch) is_preferred = successor_ == options_.name;
  const Duration delay =
      is_preferred && longest == nullptr ? Duration{} : options_.timing.lease / 4;
  if ((!has_reachable_peer && !state_->is_single_copy) ||
      now < std::max(election_not_before_ + delay, claim_not_before_) || is_elected()) {
    return std::nullopt;
  }

  const LogTail longest_tail = (longest != nullptr ? longest->disk : disk_).tail;
  if (longest_tail.position < state_->min_commit_position) return std::nullopt;

  // The claim is made on behalf of the longest log, whose member may be unable to reach etcd.
  GroupState state = *state_;
  ++state.version;
  ++state.epoch;
  state.primary = longest != nullptr ? longest->sender : options_.name;
  state.primary_process_id = longest != nullptr ? longest->process_id : options_.process_id;
  // A set of one would make this disk the only one that can recover the group.
  if (in_sync.size() >= 2) state.in_sync = std::move(in_sync);
  return state;
}

// Every epoch is claimed in etcd first. So `state_` is outdated, and with it the in-sync set.
bool GroupMember::has_peer_of_later_epoch(TimePoint now) const {
  return std::ranges::any_of(options_.members, [&](const std::string& name) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    return peer != nullptr && !peer->disk.is_standalone &&
           peer->disk.store_id == state_->store_id && peer->disk.tail.epoch > state_->epoch;
  });
}

// A restarted process cannot tell whether its disk was restored from an older image. It compares
// its log with a verified replica, or else with the whole in-sync set, as they were after the last
// commit could have happened. A replica that is no longer configured counts as replaced.
bool GroupMember::is_log_confirmed(TimePoint now) const {
  if (has_peer_of_later_epoch(now)) return false;
  if (is_disk_verified_) return true;
  bool has_verified_witness = false;
  bool have_all_reported = true;
  for (const Replica& replica : state_->in_sync) {
    if (replica.name == options_.name || !is_configured(replica.name)) continue;
    const Heartbeat* peer = find_reachable_peer(replica.name, now);
    if (peer == nullptr || peer->echo_time < election_not_before_ || !peer->disk.is_ready) {
      have_all_reported = false;
    } else if (is_in_sync(replica.name, peer->disk)) {
      if (peer->disk.tail > disk_.tail) return false;
      has_verified_witness |= peer->is_disk_verified;
    }
  }
  return has_verified_witness || have_all_reported;
}

bool GroupMember::is_elected() const {
  return state_ && state_->primary_process_id == options_.process_id &&
         released_epoch_ < state_->epoch && is_in_sync(options_.name, disk_);
}

bool GroupMember::may_promote(TimePoint now) const {
  // A claim can take effect long after it was sent, and a lease may have been granted in between.
  if (primary_ || !is_elected() || now < election_not_before_) return false;
  if (state_->is_single_copy) return true;
  // Under that lease, an entry can commit that only an earlier process has acknowledged.
  if (!is_log_confirmed(now)) return false;
  // The epoch record makes every longer log diverge, and an in-sync replica cannot be overwritten.
  // So it is written only once a member that has left the previous epoch is able to follow.
  return std::any_of(options_.members.begin(), options_.members.end(), [&](const auto& name) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (peer == nullptr || !peer->state || peer->state->epoch != state_->epoch) return false;
    const DiskState& disk = peer->disk;
    if (is_in_sync(name, disk)) return disk.tail <= disk_.tail;
    return disk.is_ready && !disk.is_standalone && disk.accepts_store(state_->store_id) &&
           (disk.is_empty() || disk.store_id == state_->store_id);
  });
}

}  // namespace rangefs

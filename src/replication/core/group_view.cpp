#include "replication/core/group_view.h"

#include <algorithm>

namespace rangefs {

const Heartbeat* GroupView::find_reachable_peer(const std::string& name, TimePoint now) const {
  const auto peer = peers.find(name);
  const bool is_reachable = peer != peers.end() &&
                            peer->second.echo_process_id == options.process_id &&
                            now - peer->second.echo_time < options.timing.lease * 3 / 4;
  return is_reachable ? &peer->second : nullptr;
}

Duration GroupView::get_round_trip(const std::string& name, TimePoint now) const {
  return find_reachable_peer(name, now) != nullptr ? links.at(name).round_trip : Duration::max();
}

bool GroupView::is_configured(const std::string& name) const {
  return std::ranges::count(options.members, name) > 0;
}

bool GroupView::is_member(const std::string& name) const {
  return std::ranges::count(members, name) > 0;
}

bool GroupView::is_state_usable() const {
  if (!state || !is_state_confirmed || state->epoch < disk.tail.epoch) return false;
  if (has_conflicting_log || progress.is_later_than(*state)) return false;
  if (disk.is_standalone) return is_in_sync(options.name, disk);
  return !disk.holds_other_store(state->store_id) && disk.accepts_store(state->store_id);
}

uint32_t GroupView::get_protocol_version(const std::string& name) const {
  const auto peer = peers.find(name);
  return peer != peers.end() ? peer->second.protocol_version : options.protocol_version;
}

bool GroupView::has_older_member(const std::vector<Replica>& replicas) const {
  return std::ranges::any_of(replicas, [&](const Replica& replica) {
    return get_protocol_version(replica.name) < options.protocol_version;
  });
}

bool GroupView::is_in_sync(const std::string& name, const DiskState& member_disk) const {
  const std::vector<Replica>& in_sync = state->in_sync;
  return member_disk.is_ready && member_disk.store_id == state->store_id &&
         std::count(in_sync.begin(), in_sync.end(), Replica{name, member_disk.disk_id}) > 0;
}

// Every epoch is claimed in etcd first, so a log of a later epoch is proof too.
bool GroupView::is_state_outdated(TimePoint now) const {
  return progress.is_later_than(*state) ||
         std::ranges::any_of(members, [&](const std::string& name) {
           const Heartbeat* peer = find_reachable_peer(name, now);
           return peer != nullptr && !peer->disk.is_standalone &&
                  peer->disk.store_id == state->store_id &&
                  (peer->disk.tail.epoch > state->epoch || peer->progress.is_later_than(*state));
         });
}

std::vector<std::string> GroupView::list_missing_state_witnesses(TimePoint now) const {
  const bool has_replaced_voter = std::ranges::any_of(state->in_sync, [&](const Replica& voter) {
    const Heartbeat* peer = find_reachable_peer(voter.name, now);
    return peer != nullptr && peer->disk.is_ready && !is_in_sync(voter.name, peer->disk);
  });
  std::vector<std::string> names;
  std::ranges::copy_if(members, std::back_inserter(names), [&](const std::string& name) {
    return has_replaced_voter && name != options.name && find_reachable_peer(name, now) == nullptr;
  });
  return names;
}

bool GroupView::has_suspension_witness(LogTail max_tail, TimePoint now) const {
  if (!suspension_time) return true;
  bool are_all_replaced = true;
  for (const Replica& voter : state->in_sync) {
    if (voter.name == options.name || cut_off_voters.contains(voter.name)) continue;
    const Heartbeat* peer = find_reachable_peer(voter.name, now);
    const bool has_reported = peer != nullptr && peer->echo_time >= *suspension_time &&
                              peer->disk.is_ready && !peer->is_primary;
    const bool has_disk = has_reported && is_in_sync(voter.name, peer->disk);
    if (has_disk && peer->disk.tail <= max_tail) return true;
    are_all_replaced &= has_reported && !has_disk;
  }
  return are_all_replaced;
}

bool GroupView::has_voter_ahead(TimePoint now) const {
  return std::ranges::any_of(state->in_sync, [&](const Replica& voter) {
    const Heartbeat* peer = find_reachable_peer(voter.name, now);
    return peer != nullptr && is_in_sync(voter.name, peer->disk) &&
           peer->disk.tail.epoch == state->epoch && peer->disk.tail > disk.tail;
  });
}

uint64_t GroupView::get_proven_commit_position(TimePoint now) const {
  // By deleting etcd's key, an administrator has chosen the longest log that is left.
  if (state->in_sync.size() < 2) return state->min_commit_position;
  uint64_t position = std::max(state->min_commit_position, progress.committed_position);
  for (const std::string& name : members) {
    const Heartbeat* peer = find_reachable_peer(name, now);
    if (peer == nullptr || peer->disk.is_standalone || peer->disk.store_id != state->store_id)
      continue;
    position = std::max(position, peer->progress.committed_position);
  }
  return position;
}

bool GroupView::may_stream_to(uint32_t protocol_version) const {
  return protocol_version >= std::min(options.protocol_version, state->log_protocol_version);
}

}  // namespace rangefs

#include "replication/core/unavailability.h"

#include <fmt/format.h>

#include <algorithm>

#include "replication/core/election.h"

namespace rangefs {
namespace {

constexpr const char* kConflictingLogMessage =
    "this data directory may have acknowledged writes that the primary lacks, because the group "
    "has continued from an earlier copy; stop this member, save its files with `rangefs export`, "
    "and start it with an empty data directory";

std::string describe_expected_store(const std::string& name, const DiskState& disk) {
  return fmt::format(
      "member {} had the store {}, which its data directory lacks; mount its data disk, or delete "
      "its store_id_file to use another store, and restart it",
      name, disk.expected_store_id);
}

/// Empty unless the voters cannot elect a primary.
std::string explain_missing_votes(const GroupView& view, const LeasePromise& promise,
                                  const std::vector<std::string>& missing, TimePoint now) {
  const GroupState& state = *view.state;
  if (!state.commits_on_majority || !view.is_in_sync(view.options.name, view.disk)) return {};
  const auto votes = VoteCount::count_votes(view, promise, VoteCount::Purpose::kClaim, now);
  if (votes.replaced_count >= state.get_quorum_size()) {
    return fmt::format(
        "{} of the {} voters have lost their data, so this copy may lack "
        "the last writes; to continue with it, stop all members, delete the group's etcd key, and "
        "start all members",
        votes.replaced_count, state.in_sync.size());
  }
  if (votes.covers_commits(state) || missing.empty() || !view.is_disk_verified) return {};
  return fmt::format(
      "waiting for a primary; the last writes may be only on the unreachable in-sync members: "
      "[{}], "
      "and on members that have restarted; start them, with an empty data directory if one has "
      "lost its disk",
      fmt::join(missing, ", "));
}

}  // namespace

std::string explain_unavailability(const GroupView& view, const LeasePromise& promise,
                                   const StandbyTable* standbys, const CommitTracker* commits,
                                   TimePoint now) {
  if (!view.is_state_confirmed)
    return view.etcd.has_lost_state() ? view.etcd.describe_fault() : "etcd is unavailable";
  std::vector<std::string> unreachable;
  std::vector<std::string> with_store;
  std::string absent_store_reason;
  for (const std::string& name : view.members) {
    const Heartbeat* peer = view.find_reachable_peer(name, now);
    if (name != view.options.name && peer == nullptr) {
      unreachable.push_back(name);
    } else if (!(peer != nullptr ? peer->disk : view.disk).is_empty()) {
      with_store.push_back(name);
    } else if (!view.state && (peer != nullptr ? peer->disk : view.disk).is_damaged) {
      return fmt::format(
          "the store of member {} is damaged, and may be the last copy; stop that member, save its "
          "files with `rangefs export --salvage`, and start it with an empty data directory",
          name);
    } else if (const DiskState& disk = peer != nullptr ? peer->disk : view.disk;
               !disk.expected_store_id.empty()) {
      absent_store_reason = describe_expected_store(name, disk);
    }
  }
  if (!view.state) {
    if (!unreachable.empty()) {
      return fmt::format("a new group needs all its members; unreachable: {}",
                         fmt::join(unreachable, ", "));
    }
    if (!absent_store_reason.empty() && with_store.size() <= 1) return absent_store_reason;
    return fmt::format("a new group needs exactly one store; members with a store: [{}]",
                       fmt::join(with_store, ", "));
  }
  if (view.disk.is_standalone && !view.is_in_sync(view.options.name, view.disk)) {
    return "the group already has data, and so has this data directory; use an empty directory to "
           "join the group, or, if the group's data is lost, stop all members and delete its etcd "
           "key to rebuild it from this directory";
  }
  if (view.disk.holds_other_store(view.state->store_id)) {
    return fmt::format("the data directory holds store {}, but the group has store {}",
                       view.disk.get_data_store_id(), view.state->store_id);
  }
  if (!view.disk.accepts_store(view.state->store_id))
    return describe_expected_store(view.options.name, view.disk);
  if (view.state->epoch < view.disk.tail.epoch) {
    return fmt::format("etcd has epoch {}, but the log has epoch {}", view.state->epoch,
                       view.disk.tail.epoch);
  }
  if (view.progress.is_later_than(*view.state)) return kOutdatedKeyMessage;
  if (view.has_conflicting_log) return kConflictingLogMessage;
  const bool is_primary = commits != nullptr;
  const bool has_primary = !is_primary && now < promise.get_election_time();
  if ((is_primary && now < commits->get_lease_deadline(view, *standbys)) ||
      (has_primary && now - promise.get_primary_lease_time() < view.options.timing.lease)) {
    return {};
  }
  if (std::string fault = view.etcd.describe_fault(); !fault.empty()) return fault;
  if (view.is_state_outdated(now)) return kOutdatedKeyMessage;
  for (const std::string& name : view.members) {
    const Heartbeat* peer = view.find_reachable_peer(name, now);
    if (name == view.options.name ? view.disk.lacks_snapshot_space
                                  : peer != nullptr && peer->disk.lacks_snapshot_space) {
      return fmt::format(
          "{0} has no space for a snapshot beside its previous copy; add space, or back up the "
          "primary and restart {0} with an empty data directory",
          name);
    }
  }
  if (has_primary && promise.get_election_time() > now + view.options.timing.lease) {
    return fmt::format(
        "the primary {} may hold a lease of up to {} ms from this member's previous process; "
        "waiting for its end, or for a restart of that member",
        view.state->primary, view.options.previous_lease / std::chrono::milliseconds{1});
  }
  if (has_primary)
    return fmt::format("the primary {} does not hold its lease", view.state->primary);
  // A voter may only have lagged, unless the others have no more than it has.
  if (view.is_in_sync(view.options.name, view.disk) &&
      view.disk.tail.position < view.get_proven_commit_position(now) &&
      (!view.state->commits_on_majority || Election(view, promise, now).lacks_recorded_commits())) {
    return "this data directory lacks committed entries, so it is an older image; waiting for a "
           "member that has them";
  }
  for (const std::string& name : view.members) {
    const Heartbeat* peer = view.find_reachable_peer(name, now);
    if (is_primary && peer != nullptr && !view.may_stream_to(peer->protocol_version)) {
      return fmt::format("waiting for a standby; {0} runs an earlier version, so upgrade {0}",
                         name);
    }
    if (is_primary && peer != nullptr && view.is_in_sync(name, peer->disk) &&
        standbys->find_standby({name, peer->disk.disk_id}) != nullptr &&
        standbys->find_standby({name, peer->disk.disk_id})->has_stream_failed &&
        !commits->is_established()) {
      return fmt::format(
          "{0} cannot continue this log, and may hold the only other copy; start another member, "
          "or restart {0} with an empty data directory",
          name);
    }
  }
  if (!view.etcd.is_available())
    return "the in-sync set or primary must change, but etcd is unavailable";
  std::vector<std::string> missing;
  std::ranges::copy_if(unreachable, std::back_inserter(missing), [&](const std::string& name) {
    return std::ranges::count(view.state->in_sync, name, &Replica::name) > 0;
  });
  std::vector<std::string> unconfigured;
  std::ranges::remove_copy_if(missing, std::back_inserter(unconfigured),
                              [&](const std::string& name) { return view.is_configured(name); });
  if (!is_primary && !unconfigured.empty()) {
    return fmt::format(
        "waiting for a primary; the unreachable members [{}] are voters, although group.toml lacks "
        "them, and may have the last writes; start them with the previous group.toml, and with an "
        "empty data directory if one has lost its disk; if they are running, list them in "
        "group.toml again",
        fmt::join(unconfigured, ", "));
  }
  if (view.suspension_time && !missing.empty() && view.is_in_sync(view.options.name, view.disk)) {
    return fmt::format(
        "this member was suspended, and may have been restored with its memory, so the last writes "
        "may be only on the unreachable in-sync members: [{}]; start them, with an empty data "
        "directory if one has lost its disk",
        fmt::join(missing, ", "));
  }
  if (const auto witnesses = view.list_missing_state_witnesses(now);
      !is_primary && missing.empty() && !witnesses.empty()) {
    return fmt::format(
        "waiting for a primary; an in-sync member has lost its disk, so only the unreachable "
        "members [{}] can tell whether etcd is outdated; start them, with an empty data directory "
        "if one has lost its disk",
        fmt::join(witnesses, ", "));
  }
  if (std::string reason = explain_missing_votes(view, promise, missing, now);
      !is_primary && !reason.empty()) {
    return reason;
  }
  if (!view.is_disk_verified && !missing.empty()) {
    return fmt::format(
        "waiting for a primary; after a restart, this data directory may be older than those of "
        "the unreachable in-sync members: [{}]; start them, with an empty data directory if one "
        "has lost its disk",
        fmt::join(missing, ", "));
  }
  return fmt::format("{}; unreachable members: [{}]",
                     is_primary ? "waiting for an in-sync standby" : "waiting for a primary",
                     fmt::join(unreachable, ", "));
}

}  // namespace rangefs

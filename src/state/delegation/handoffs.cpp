#include "state/delegation/handoffs.h"

#include "state/delegation/delegation_edit.h"
#include "state/delegation/lock_transfer.h"
#include "state/model/stateids.h"
#include "state/recovery/file_grace.h"
#include "state/session/state_limits.h"

namespace rangefs {

bool are_ranges_allowed(const ServerState& server, const FileState& file) {
  // In the grace period an absent client may still be granting locks.
  return server.options.grant_range_delegations &&
         !(is_whole_file_in_grace(file) || server.is_in_server_wide_grace ||
           file.has_restore_mark || file.stale_pages);
}

Delegation& add_range_delegation(ServerState& server, FileState& file, Holder& holder) {
  ++holder.client->delegation_count;
  server.statistics.add(&ServerStatistics::range_delegations);
  return file.delegations.add_delegation(kEditKey, {.kind = DelegationKind::kRanges,
                                                    .holder = &holder,
                                                    .client = holder.client.get(),
                                                    .grant_time = server.get_lease_time()});
}

NfsResult<uint64_t> transfer_handoff_locks(ServerState& server, FileState& file, Holder& holder,
                                           const nfs::HandOverArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_open_state(*holder.client, file, args.transfer.open_stateid));
  if (args.kept_extents.size() > nfs::kMaxExtentCount ||
      (!args.kept_extents.empty() && file.delegations.get_count() > 1)) {
    return Failure{Status::kInval};
  }
  if (!args.kept_extents.empty() && !has_extent_capacity(*holder.client, true)) {
    return Failure{Status::kNoSpc};
  }
  for (const nfs::Extent& extent : args.kept_extents) {
    RANGEFS_RETURN_IF_ERROR(check_open_mode(*state.open, extent.is_exclusive));
  }
  const auto stateids = transfer_locks(server, file, holder, *state.open, args.transfer.owners);
  if (!stateids) return Failure{stateids.error()};
  // A reply to a recall of earlier ranges must not return the kept ones.
  holder.range_sequence = std::max(holder.range_sequence, args.transfer.sequence);
  return state.open->version.serial;
}

const Delegation& add_kept_extents(ServerState& server, FileState& file, Holder& holder,
                                   uint64_t open_serial, std::span<const nfs::Extent> extents) {
  server.statistics.add(&ServerStatistics::handoffs_keeping_ranges);
  Delegation& kept = add_range_delegation(server, file, holder);
  kept.open_serial = open_serial;
  kept.requests_file_delegation = true;
  for (const auto& [range, is_exclusive] : extents) {
    file.delegations.add_extent(kEditKey, kept, {range.first, range.last},
                                is_exclusive ? LockKind::kExclusive : LockKind::kShared);
  }
  return kept;
}

}  // namespace rangefs

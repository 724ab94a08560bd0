// HAND_OVER, FILE_GET and RANGE_READ (docs/delegations.md). None waits for another client.

#include "state/arbitration/holders.h"
#include "state/delegation/range_grants.h"
#include "state/delegation/recalls.h"
#include "state/delegation/upgrades.h"
#include "state/locking/lock_queue.h"
#include "state/operations/operations.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::HandOverArgs& args) {
  if (args.transfer.owners.size() > nfs::kMaxHandOverLockCount) return Status::kInval;
  const Client& client = compound.get_client();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_RETURN_IF_ERROR(apply_handoff(*compound.context, *file, client, args));
  RANGEFS_ASSIGN_OR_RETURN(state, find_open_state(client, *file, args.transfer.open_stateid));
  std::vector<std::optional<nfs::Stateid>> stateids;
  for (const nfs::OwnerLocks& entry : args.transfer.owners) {
    std::optional<nfs::Stateid>& stateid = stateids.emplace_back();
    const auto serial = state.open->lock_serials.find(find_owner_id(*file, client, entry.owner));
    if (serial == state.open->lock_serials.end()) continue;
    stateid = encode_stateid(file->id, state.holder->lock_states.at(serial->second).version);
  }
  compound.reply(stateids);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::FileGetArgs& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_sequenced_open(compound, *file, args.open_stateid, args.sequence));
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  std::optional<nfs::Stateid> stateid =
      find_earlier_upgrade(compound, *file, *state.open, metadata);
  if (!stateid && may_upgrade_ranges(compound, *file, *state.open) &&
      check_io_permissions(compound.caller, metadata, nfs::kShareBoth) == Status::kOk) {
    drop_lock_states(compound.get_server(), *file, *state.holder, *state.open);
    stateid = upgrade_ranges(compound, *file, *state.holder, metadata);
  }
  if (stateid && !acquire_holder(compound, *file, metadata, nfs::kShareBoth)) {
    return Status::kExpired;
  }
  compound.reply(stateid);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RangeReadArgs& args) {
  {
    const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
    const Delegation* own = file->delegations.find_delegation(compound.get_client());
    if (own == nullptr ||
        !file->delegations.has_extent(*own, {args.read.offset, args.read.offset})) {
      return Status::kLocked;
    }
  }
  return execute_operation(compound, args.read);
}

}  // namespace rangefs

// RANGE_GET, LOCK_TRANSFER, RANGE_RETURN and LIST_CHANGES (docs/protocol.md). None of them waits.

#include "state/delegation/lock_transfer.h"
#include "state/delegation/range_grants.h"
#include "state/delegation/recalls.h"
#include "state/delegation/upgrades.h"
#include "state/operations/operations.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::RangeGetArgs& args) {
  if (!compound.get_client().has_extensions()) return Status::kNotSupp;
  // The requests that waited for a DELEGRETURN of this compound go first, and their locks are
  // holes.
  compound.context->run_deferred_work();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_sequenced_open(compound, *file, args.open_stateid, args.sequence));
  RANGEFS_RETURN_IF_ERROR(check_open_mode(*state.open, args.is_exclusive));
  if (!compound.get_client().is_reclaim_complete) return Status::kGrace;
  compound.reply(grant_ranges(compound, *file, *state.holder, *state.open, args));
  check_range_upgrade(*compound.context, *file);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LockTransferArgs& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_sequenced_open(compound, *file, args.open_stateid, args.sequence));
  RANGEFS_ASSIGN_OR_RETURN(stateids, transfer_locks(compound.get_server(), *file, *state.holder,
                                                    *state.open, args.owners));
  compound.reply(stateids);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RangeReturnArgs& args) {
  if (args.ranges.size() > nfs::kMaxExtentCount) return Status::kInval;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  Holder* holder = file->find_holder(compound.get_client());
  if (holder == nullptr) return Status::kBadStateid;
  RANGEFS_RETURN_IF_ERROR(advance_sequence(*holder, args.sequence));
  const Delegation* delegation = file->delegations.find_delegation(compound.get_client());
  if (delegation == nullptr || delegation->kind != DelegationKind::kRanges) return Status::kOk;
  return release_ranges(*compound.context, *file, *delegation, args.ranges) ? Status::kOk
                                                                            : Status::kNoSpc;
}

Status execute_operation(Compound& compound, const nfs::ListChangesArgs& args) {
  StoreReader& store = compound.get_store();
  // Every write holds the file's mutex, so the change attribute and the ranges agree.
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  if (file->find_holder(compound.get_client()) == nullptr) return Status::kBadStateid;
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  nfs::ListChangesResult result{.change = metadata.change};
  // Only a delegation lets the client use its cache, so each poll for one is spared the search.
  const bool has_delegation = file->delegations.has_delegation(compound.get_client());
  if (args.since_change == 0 || (!has_delegation && args.since_change != metadata.change)) {
    result.ranges.push_back({0, LockRange::kLastOffset});
  } else if (args.since_change != metadata.change) {
    RANGEFS_ASSIGN_OR_RETURN(
        extents, store.list_changed_ranges(file->id, args.since_change, nfs::kMaxExtentCount - 1));
    for (const DataExtent& extent : extents) {
      result.ranges.push_back({extent.offset, extent.offset + extent.length - 1});
    }
    result.ranges.push_back({metadata.size, LockRange::kLastOffset});
  }
  compound.reply(result);
  return Status::kOk;
}

}  // namespace rangefs

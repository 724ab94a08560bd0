// RANGE_GET, LOCK_TRANSFER, RANGE_RETURN and LIST_CHANGES (docs/protocol.md). None of them waits.

#include "state/delegation/range_grants.h"
#include "state/delegation/recalls.h"
#include "state/locking/lock_queue.h"
#include "state/locking/lock_states.h"
#include "state/model/stateids.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// Bounds the time for which one LOCK_TRANSFER holds the file's mutex. A lock has one part in each
/// extent that it overlaps, and a lock that the client has granted overlaps few.
constexpr size_t kMaxTransferPartCount = 16 * nfs::kMaxTransferLockCount;

Status advance_sequence(Holder& holder, uint64_t sequence) {
  if (sequence <= holder.range_sequence) return Status::kOldStateid;
  holder.range_sequence = sequence;
  return Status::kOk;
}

NfsResult<NamedState> find_sequenced_open(Compound& compound, FileState& file,
                                          const nfs::Stateid& stateid, uint64_t sequence) {
  RANGEFS_ASSIGN_OR_RETURN(state, find_state(compound, file, stateid));
  if (state.open == nullptr || state.lock != nullptr) return Failure{Status::kBadStateid};
  RANGEFS_RETURN_IF_ERROR(advance_sequence(*state.holder, sequence));
  return state;
}

Status check_open_mode(const OpenState& open, bool is_exclusive) {
  const uint32_t required_access = is_exclusive ? nfs::kShareWrite : nfs::kShareRead;
  return (open.access & required_access) == 0 ? Status::kOpenMode : Status::kOk;
}

/// Takes the part of `lock` that is in the client's delegated bytes. The rest is at the server
/// already, from a LOCK or from an earlier attempt of this transfer.
Status transfer_lock(Compound& compound, FileState& file, std::span<const HeldLock> extents,
                     HeldLock lock, size_t& part_count) {
  const LockRange range = lock.range;
  for (auto extent = std::ranges::lower_bound(extents, range.first, {},
                                              [](const HeldLock& held) { return held.range.last; });
       extent != extents.end() && extent->range.first <= range.last; ++extent) {
    if (lock.kind > extent->kind || ++part_count > kMaxTransferPartCount) return Status::kInval;
    RANGEFS_RETURN_IF_ERROR(
        check_client_limit(compound.get_client().lock_count,
                           compound.get_server().options.limits.max_locks_per_client, true));
    lock.range = range.clip_to(extent->range);
    bool is_acquired = false;
    change_locks(compound.get_server(), file, compound.get_client(),
                 [&](LockTable& locks) { is_acquired = locks.acquire_lock(lock).has_value(); });
    // Only a lock of this client's previous open of the file, which it is closing, can conflict.
    if (!is_acquired) return Status::kDelay;
  }
  return Status::kOk;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::RangeGetArgs& args) {
  if ((compound.get_client().features & nfs::kFeatureRanges) == 0) return Status::kNotSupp;
  // The requests that waited for a DELEGRETURN of this compound go first, and their locks are
  // holes.
  compound.context->run_deferred_work();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_sequenced_open(compound, *file, args.open_stateid, args.sequence));
  RANGEFS_RETURN_IF_ERROR(check_open_mode(*state.open, args.is_exclusive));
  if (!compound.get_client().is_reclaim_complete) return Status::kGrace;
  compound.reply(grant_ranges(compound, *file, *state.holder, *state.open, args));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LockTransferArgs& args) {
  if (args.owners.size() > nfs::kMaxTransferLockCount) return Status::kInval;
  Client& client = compound.get_client();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_sequenced_open(compound, *file, args.open_stateid, args.sequence));
  std::vector<HeldLock> extents;
  if (const Delegation* delegation = file->delegations.find_delegation(client)) {
    extents = file->delegations.list_extents(*delegation);
  }
  compound.reply(static_cast<uint32_t>(args.owners.size()));
  size_t part_count = 0;
  for (const auto& [owner, locks] : args.owners) {
    if (owner.size() > nfs::kMaxOwnerSize) return Status::kBadXdr;
    RANGEFS_RETURN_IF_ERROR(check_client_limit(
        client.stateid_count, compound.get_server().options.limits.max_stateids_per_client,
        !extents.empty()));
    const LockState& lock_state = update_lock_state(*file, *state.holder, *state.open, owner,
                                                    find_owner_id(*file, client, owner));
    for (const auto& [range, is_exclusive] : locks) {
      RANGEFS_RETURN_IF_ERROR(check_open_mode(*state.open, is_exclusive));
      RANGEFS_RETURN_IF_ERROR(
          transfer_lock(compound, *file, extents,
                        {lock_state.owner_id,
                         {range.first, range.last},
                         is_exclusive ? LockKind::kExclusive : LockKind::kShared},
                        part_count));
    }
    file->lock_request_count += locks.size();
    compound.reply(encode_stateid(file->id, lock_state.version));
    compound.add_statistic(&ServerStatistics::locks_granted, static_cast<int64_t>(locks.size()));
  }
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
  Store& store = compound.get_store();
  // Every write holds the file's mutex, so the change attribute and the ranges agree.
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  if (file->find_holder(compound.get_client()) == nullptr) return Status::kBadStateid;
  RANGEFS_ASSIGN_OR_RETURN(metadata, store.get_metadata(file->id));
  nfs::ListChangesResult result{.change = metadata.change};
  if (args.since_change == 0) {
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

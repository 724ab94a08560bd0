#include "state/delegation/lock_transfer.h"

#include "state/locking/lock_queue.h"
#include "state/locking/lock_states.h"
#include "state/model/stateids.h"

namespace rangefs {
namespace {

/// Bounds the time for which one transfer holds the file's mutex. A lock has one part in each
/// extent that it overlaps, and a lock that the client has granted overlaps few.
constexpr size_t kMaxTransferPartCount = 16 * nfs::kMaxTransferLockCount;

Status transfer_lock(ServerState& server, FileState& file, Client& client,
                     std::span<const HeldLock> extents, HeldLock lock, size_t& part_count) {
  const LockRange range = lock.range;
  for (auto extent = std::ranges::lower_bound(extents, range.first, {},
                                              [](const HeldLock& held) { return held.range.last; });
       extent != extents.end() && extent->range.first <= range.last; ++extent) {
    if (lock.kind > extent->kind || ++part_count > kMaxTransferPartCount) return Status::kInval;
    RANGEFS_RETURN_IF_ERROR(check_lock_limit(server, client, true));
    lock.range = range.clip_to(extent->range);
    bool is_acquired = false;
    change_locks(server, file, client,
                 [&](LockTable& locks) { is_acquired = locks.acquire_lock(lock).has_value(); });
    // Only a lock of this client's previous open of the file, which it is closing, can conflict.
    if (!is_acquired) return Status::kDelay;
  }
  return Status::kOk;
}

}  // namespace

Status check_open_mode(const OpenState& open, bool is_exclusive) {
  const uint32_t required_access = is_exclusive ? nfs::kShareWrite : nfs::kShareRead;
  return (open.access & required_access) == 0 ? Status::kOpenMode : Status::kOk;
}

NfsResult<std::vector<nfs::Stateid>> transfer_locks(ServerState& server, FileState& file,
                                                    Holder& holder, OpenState& open,
                                                    std::span<const nfs::OwnerLocks> owners) {
  if (owners.size() > nfs::kMaxTransferLockCount) return Failure{Status::kInval};
  Client& client = *holder.client;
  std::vector<HeldLock> extents;
  if (const Delegation* delegation = file.delegations.find_delegation(client)) {
    extents = file.delegations.list_extents(*delegation);
  }
  std::vector<nfs::Stateid> stateids;
  size_t part_count = 0;
  for (const auto& [owner, locks] : owners) {
    if (owner.size() > nfs::kMaxOwnerSize) return Failure{Status::kBadXdr};
    const OwnerId owner_id = find_owner_id(file, client, owner);
    // A repeated transfer needs no stateid, and may arrive after the delegation has ended.
    if (!open.lock_serials.contains(owner_id)) {
      RANGEFS_RETURN_IF_ERROR(check_stateid_limit(server, client, !extents.empty()));
    }
    const LockState& lock_state = update_lock_state(file, holder, open, owner, owner_id);
    for (const auto& [range, is_exclusive] : locks) {
      if (is_exclusive) RANGEFS_RETURN_IF_ERROR(check_open_mode(open, is_exclusive));
      RANGEFS_RETURN_IF_ERROR(
          transfer_lock(server, file, client, extents,
                        {lock_state.owner_id,
                         {range.first, range.last},
                         is_exclusive ? LockKind::kExclusive : LockKind::kShared},
                        part_count));
    }
    file.lock_request_count += locks.size();
    stateids.push_back(encode_stateid(file.id, lock_state.version));
    server.statistics.add(&ServerStatistics::locks_granted, static_cast<int64_t>(locks.size()));
  }
  return stateids;
}

}  // namespace rangefs

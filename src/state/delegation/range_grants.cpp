#include "state/delegation/range_grants.h"

#include "state/delegation/delegation_edit.h"
#include "state/delegation/delegations.h"
#include "state/delegation/handoffs.h"
#include "state/delegation/recalls.h"
#include "state/locking/lock_states.h"
#include "state/model/file_waits.h"
#include "state/recovery/bounds_updates.h"
#include "state/recovery/file_grace.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// When to ask again after a refusal whose cause ends within a round trip, and after any other.
constexpr Duration kShortRetryTime = 1ms;
constexpr Duration kLongRetryTime = 500ms;
/// A grant visits every lock of the file while it holds the file's mutex, and an exclusive one also
/// every extent.
constexpr size_t kMaxExaminedLockCount = 16384;

bool has_other_exclusive_holder(const FileState& file, const Client& client) {
  return std::ranges::any_of(file.delegations.get_exclusive_delegations(),
                             [&](const Delegation* other) { return other->client != &client; });
}

/// How long the client should wait before it asks again, or nothing if it may have ranges now.
std::optional<Duration> find_refusal(const ServerState& server, const FileState& file,
                                     Client& client) {
  const LeaseTime now = server.get_lease_time();
  const Delegation* own = file.delegations.find_delegation(client);
  if (const LeaseTime end = client.range_holdoff_end; now < end) return end - now;
  // The client's next lock waits for the end of the grace period, and it then asks again.
  if (is_whole_file_in_grace(file)) return kShortRetryTime;
  if (!may_receive_ranges(server, file, client) || file.delegations.get_writer() != nullptr ||
      has_other_exclusive_holder(file, client)) {
    return kLongRetryTime;
  }
  if ((own != nullptr && own->recall) || !file.parked_compounds.empty() ||
      now < file.first_lock_deadline) {
    return kShortRetryTime;
  }
  return std::nullopt;
}

/// The bytes that can be delegated as `kind`, as the locks of one owner.
LockTable find_free_bytes(const FileState& file, const Holder& holder, const OpenState& open,
                          LockKind kind, LockRange range) {
  constexpr OwnerId kOwner{};
  LockTable free_bytes;
  static_cast<void>(free_bytes.acquire_lock({kOwner, range, kind}));
  const auto exclude_conflict = [&](const HeldLock& other) {
    if (kind == LockKind::kExclusive || other.kind == LockKind::kExclusive) {
      free_bytes.release_lock(kOwner, other.range);
    }
  };
  // A local grant must not overtake a waiter, and a waiter's own request must not meet a range.
  for (const LockWaiter& waiter : file.lock_waiters) free_bytes.release_lock(kOwner, waiter.range);
  for (const ReclaimBounds& bounds : file.grace_bounds) {
    for (const LockRange extent : bounds.extents) free_bytes.release_lock(kOwner, extent);
  }
  const auto exclude_extents = [&](const Delegation* other) {
    for (const HeldLock& extent : file.delegations.list_extents(*other)) exclude_conflict(extent);
  };
  if (kind == LockKind::kShared) {
    // A shared grant leaves the client's exclusive extents as they are.
    std::ranges::for_each(file.delegations.get_exclusive_delegations(), exclude_extents);
    if (const Delegation* writer = file.delegations.get_writer()) exclude_extents(writer);
  } else {
    for (const Delegation* other : file.delegations.list_delegations()) {
      if (other->holder != &holder) exclude_extents(other);
    }
  }
  std::vector<HeldLock> own_locks;
  for (const HeldLock& lock : file.locks.list_locks()) {
    if (file.lock_owners.at(lock.owner).holder != &holder) {
      exclude_conflict(lock);
    } else if (!open.lock_serials.contains(lock.owner) || lock.kind > kind) {
      free_bytes.release_lock(kOwner, lock.range);
    } else {
      own_locks.push_back(lock);
    }
  }
  // A lock that cannot leave the server whole stays whole, so that LOCKT reports all of it.
  for (const HeldLock& lock : own_locks) {
    if (!free_bytes.find_covering_kind(kOwner, lock.range)) {
      free_bytes.release_lock(kOwner, lock.range);
    }
  }
  return free_bytes;
}

}  // namespace

Status advance_sequence(Holder& holder, uint64_t sequence) {
  if (sequence <= holder.range_sequence) return Status::kOldStateid;
  holder.range_sequence = sequence;
  return Status::kOk;
}

NfsResult<NamedState> find_sequenced_open(Compound& compound, FileState& file,
                                          const nfs::Stateid& stateid, uint64_t sequence) {
  RANGEFS_ASSIGN_OR_RETURN(state, find_open_state(compound.get_client(), file, stateid));
  RANGEFS_RETURN_IF_ERROR(advance_sequence(*state.holder, sequence));
  return state;
}

bool may_receive_ranges(const ServerState& server, const FileState& file, Client& client) {
  return server.get_lease_time() >= client.range_holdoff_end.load() &&
         are_ranges_allowed(server, file) && may_receive_delegations(server, client) &&
         file.locks.get_lock_count() <= kMaxExaminedLockCount &&
         file.delegations.find_kind(client).value_or(DelegationKind::kRanges) ==
             DelegationKind::kRanges &&
         !is_reserved_for_others(server, file, client);
}

std::optional<Duration> delegate_free_bytes(Compound& compound, FileState& file, Holder& holder,
                                            const OpenState& open, LockKind kind, LockRange range) {
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  if (kind == LockKind::kExclusive && file.delegations.get_extent_count() > kMaxExaminedLockCount) {
    return kLongRetryTime;
  }
  const std::vector<HeldLock> extents =
      find_free_bytes(file, holder, open, kind, range).list_locks();
  // Idle readers give up all their ranges after the first few recalls.
  if (extents.empty()) return kShortRetryTime;
  if (extents.size() > nfs::kMaxExtentCount / 2) return kLongRetryTime;
  const Delegation* delegation = file.delegations.find_delegation(client);
  // Otherwise a series of grants could reach the size at which returns are refused.
  if (delegation != nullptr &&
      file.delegations.list_extents(*delegation).size() + extents.size() > nfs::kMaxExtentCount) {
    return kLongRetryTime;
  }
  if (delegation == nullptr) delegation = &add_range_delegation(server, file, holder);
  bound_delegation(compound, file, holder,
                   range == LockRange{} ? std::nullopt : std::optional{range});
  for (const HeldLock& extent : extents) {
    file.delegations.add_extent(kEditKey, edit_delegation(file, *delegation), extent.range, kind);
    change_locks(server, file, client, [&](LockTable& locks) {
      for (const HeldLock& lock : locks.list_overlapping_locks(extent.range)) {
        if (open.lock_serials.contains(lock.owner)) locks.release_lock(lock.owner, extent.range);
      }
    });
  }
  return std::nullopt;
}

std::vector<nfs::Extent> report_extents(Compound& compound, FileState& file, const Holder& holder,
                                        const OpenState& open) {
  const Delegation* delegation = file.delegations.find_delegation(*holder.client);
  if (delegation == nullptr || delegation->kind != DelegationKind::kRanges) return {};
  // An earlier attempt may have granted them.
  require_durable_bounds(compound, holder);
  edit_delegation(file, *delegation).open_serial = open.version.serial;
  std::vector<nfs::Extent> extents;
  for (const HeldLock& extent : file.delegations.list_extents(*delegation)) {
    extents.push_back(
        {{extent.range.first, extent.range.last}, extent.kind == LockKind::kExclusive});
  }
  return extents;
}

nfs::RangeGetResult grant_ranges(Compound& compound, FileState& file, Holder& holder,
                                 const OpenState& open, const nfs::RangeGetArgs& args) {
  Client& client = compound.get_client();
  const LockKind kind = args.is_exclusive ? LockKind::kExclusive : LockKind::kShared;
  nfs::RangeGetResult result{.foreign_access_count = file.take_foreign_access_count(holder, kind)};
  std::optional<Duration> retry_time = find_refusal(compound.get_server(), file, client);
  // The open has recalled nothing. If it only reads, nothing else would let it use its cache.
  if (const Delegation* writer = file.delegations.get_writer();
      writer != nullptr && writer->client != &client && (open.access & nfs::kShareWrite) != 0 &&
      are_ranges_allowed(compound.get_server(), file)) {
    begin_recall(*compound.context, file, *writer);
  }
  if (!retry_time && result.foreign_access_count > args.max_foreign_access_count) {
    retry_time = kLongRetryTime;
  }
  if (!has_extent_capacity(client, false)) retry_time = kLongRetryTime;
  if (!retry_time) retry_time = delegate_free_bytes(compound, file, holder, open, kind);
  compound.add_statistic(retry_time ? &ServerStatistics::range_refusals
                                    : &ServerStatistics::range_grants);
  if (retry_time) {
    result.retry_milliseconds = std::chrono::ceil<std::chrono::milliseconds>(*retry_time).count();
  }
  result.extents = report_extents(compound, file, holder, open);
  if (!result.extents.empty()) {
    edit_delegation(file, *file.delegations.find_delegation(client)).requests_file_delegation =
        args.requests_file_delegation;
  }
  return result;
}

}  // namespace rangefs

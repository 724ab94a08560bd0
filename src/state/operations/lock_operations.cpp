// LOCK, LOCKT and LOCKU (RFC 8881 sections 18.10 to 18.12).

#include "base/check.h"
#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/linux_compat/downgrade_records.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/locking/lock_queue.h"
#include "state/locking/lock_states.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/operations/operations.h"
#include "state/recovery/bounds_updates.h"
#include "state/recovery/grace.h"
#include "state/recovery/restore_marks.h"
#include "state/session/sessions.h"

namespace rangefs {
namespace {

using nfs::LockType;

/// The lock that the arguments describe, for an owner that is not yet known.
NfsResult<HeldLock> decode_lock(const Compound& compound, const auto& args) {
  compound.add_statistic(&ServerStatistics::lock_requests);
  RANGEFS_RETURN_IF_ERROR(check_regular_file(compound.current.type));
  if (args.type < LockType::kRead || args.type > LockType::kBlockingWrite) {
    return Failure{Status::kBadXdr};
  }
  const auto range = LockRange::from_length(args.offset, args.length);
  if (!range) return Failure{Status::kInval};
  const bool is_shared = args.type == LockType::kRead || args.type == LockType::kBlockingRead;
  return HeldLock{kUnknownOwner, *range, is_shared ? LockKind::kShared : LockKind::kExclusive};
}

FileUse get_lock_use(const HeldLock& lock) {
  return lock.kind == LockKind::kShared ? FileUse::kSharedLock : FileUse::kExclusiveLock;
}

/// Another client's ID would let the caller create a session for it, so its serial stands in.
Status reply_denied(Compound& compound, const Client& holder, std::string_view owner,
                    LockRange range, LockKind kind) {
  const nfs::ClientId client_id =
      &holder == &compound.get_client() ? holder.name.client_id : holder.serial;
  compound.reply(nfs::LockDenied{range.first,
                                 range.get_length(),
                                 kind == LockKind::kShared ? LockType::kRead : LockType::kWrite,
                                 {client_id, owner}});
  return Status::kDenied;
}

Status reply_denied(Compound& compound, const FileState& file, const HeldLock& conflict) {
  const LockOwner& owner = file.lock_owners.at(conflict.owner);
  return reply_denied(compound, *owner.holder->client, owner.name, conflict.range, conflict.kind);
}

/// Returns kOk if the request may be granted now, and then takes it off the queue.
Status arbitrate_lock(Compound& compound, FileState& file, const nfs::LockArgs& args,
                      const LockRequest& request) {
  EventContext& context = *compound.context;
  Client& client = compound.get_client();
  if (args.is_reclaim) {
    for (const HeldLock& part : apply_downgrade(compound, request.owner, request.lock)) {
      if (find_live_conflict(context, file, client, part)) return Status::kReclaimConflict;
    }
    return Status::kOk;
  }
  const auto conflict = find_live_conflict(context, file, client, request.lock);

  const auto position = find_lock_waiter(file, client, request);
  const bool is_queued = position != file.lock_waiters.end();
  const bool is_blocking = args.type >= LockType::kBlockingRead && !file.is_delegated_to(client);
  const LockWaiter* earlier =
      is_blocking && !conflict
          ? find_earlier_waiter(context.server, file, position, client, request)
          : nullptr;
  if (!conflict && earlier == nullptr && !compound.is_wait_cancelled) {
    if (!is_queued) return Status::kOk;
    context.server.observer.record_wait(WaitKind::kLock,
                                        std::max(context.now - position->start_time, Duration{}));
    if (position->parked_compound.get() == &compound) position->parked_compound = nullptr;
    erase_lock_waiter(context, file, position);
    return Status::kOk;
  }

  if (compound.is_wait_cancelled && is_queued && position->parked_compound.get() == &compound) {
    position->parked_compound = nullptr;
    cancel_lock_waiter(context, file, position);
    return Status::kDelay;
  }
  if (!is_queued) ++file.lock_conflict_count;
  if (is_blocking && wait_for_lock(compound, file, position, request)) return kSuspended;
  compound.add_statistic(&ServerStatistics::locks_denied);
  if (conflict) {
    reply_denied(compound, file, *conflict);
  } else if (earlier != nullptr) {
    reply_denied(compound, *earlier->client, earlier->owner, earlier->range, earlier->kind);
  } else {
    return Status::kDelay;  // The wait was cancelled, so the client no longer expects a grant.
  }
  // RFC 8881 section 9.6: a denied non-blocking request ends the owner's wait.
  if (!is_blocking && is_queued) cancel_lock_waiter(context, file, position);
  return Status::kDenied;
}

Status check_lock_limits(const Compound& compound, const FileState& file, const nfs::LockArgs& args,
                         const HeldLock& lock) {
  const Client& client = compound.get_client();
  // A downgrade gives something up, as an unlock does.
  const bool is_transfer =
      args.is_reclaim || file.is_delegated_to(client) ||
      (lock.kind == LockKind::kShared && file.locks.find_covering_kind(lock.owner, lock.range));
  if (args.locker.is_new_owner) {
    RANGEFS_RETURN_IF_ERROR(check_stateid_limit(compound.get_server(), client, is_transfer));
  }
  return check_lock_limit(compound.get_server(), client, is_transfer);
}

/// Enters a granted request in the file's table.
void apply_lock(Compound& compound, FileState& file, const LockRequest& request, bool is_reclaim) {
  const auto acquire_lock = [&](const HeldLock& lock) {
    change_locks(compound.get_server(), file, compound.get_client(),
                 [&](LockTable& locks) { RANGEFS_CHECK(locks.acquire_lock(lock).has_value()); });
  };
  KernelClientGuard{compound}.record_lock_change(file, request.owner, request.lock, is_reclaim);
  if (is_reclaim) {
    std::ranges::for_each(apply_downgrade(compound, request.owner, request.lock), acquire_lock);
  } else {
    acquire_lock(request.lock);
  }
}

/// An unlock inside a range adds a lock. It has the limit of a transfer, so that a client at the
/// ordinary limit can still unlock.
Status check_unlock_limit(const Compound& compound, const FileState& file, OwnerId owner_id,
                          LockRange range) {
  if (check_lock_limit(compound.get_server(), compound.get_client(), true) == Status::kOk) {
    return Status::kOk;
  }
  const auto held = file.locks.list_locks(owner_id, {range.first, range.first});
  const bool splits_range = !held.empty() && held.front().range.first < range.first &&
                            held.front().range.last > range.last;
  return splits_range ? Status::kLockRange : Status::kOk;
}

Status release_range(Compound& compound, const nfs::Stateid& stateid, LockRange range,
                     bool has_reply) {
  ServerState& server = compound.get_server();
  const LockedFile file = server.files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_state(compound, *file, resolve_current_stateid(compound, stateid)));
  if (state.lock == nullptr) return Status::kBadStateid;
  RANGEFS_RETURN_IF_ERROR(check_unlock_limit(compound, *file, state.lock->owner_id, range));
  change_locks(server, *file, compound.get_client(),
               [&](LockTable& locks) { locks.release_lock(state.lock->owner_id, range); });
  if (has_reply) {
    state.lock->version.increment_seqid();
    reply_stateid(compound, state.lock->version);
  }
  if (file->stale_pages) record_lock_request(compound, *file, state.lock->owner_id, false);
  server.lock_paces.record_unlock(compound.get_client().serial, state.lock->owner_name,
                                  compound.context->now);
  trim_bounds_after_release(server, *file, *state.holder);
  wake_after_unlock(*compound.context, *file, range);
  return Status::kOk;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::LockArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(lock, decode_lock(compound, args));
  if (args.locker.owner.name.size() > nfs::kMaxOwnerSize) return Status::kBadXdr;
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  const LockedFile file = server.files.lock_file(compound.current.file_id);
  ++file->lock_request_count;
  RANGEFS_ASSIGN_OR_RETURN(
      state, find_state(compound, *file, resolve_current_stateid(compound, args.locker.stateid)));
  if (state.open == nullptr || (state.lock == nullptr) != args.locker.is_new_owner) {
    return Status::kBadStateid;
  }
  // Write access also allows a shared lock, which `flock` needs.
  const uint32_t required_access =
      lock.kind == LockKind::kShared && (state.open->access & nfs::kShareRead) != 0
          ? nfs::kShareRead
          : nfs::kShareWrite;
  if ((state.open->access & required_access) == 0) return Status::kOpenMode;

  // The library closes a second open of a file, and then locks under the first. A wait under the
  // second would lose its position in the queue.
  if (args.type >= LockType::kBlockingRead && args.locker.stateid == nfs::kCurrentStateid &&
      args.locker.is_new_owner && state.open != &state.holder->opens.begin()->second &&
      client.has_extensions()) {
    return Status::kDelay;
  }

  const bool is_new_owner = state.lock == nullptr;
  const std::string_view owner = is_new_owner ? args.locker.owner.name : state.lock->owner_name;
  lock.owner = is_new_owner ? find_owner_id(*file, client, owner) : state.lock->owner_id;
  bool is_in_bounds = args.is_reclaim;
  const auto bound_request = [&] {
    if (std::exchange(is_in_bounds, true)) return;
    bound_lock_request(compound, *file, *state.holder, owner, lock.range);
  };
  if (args.is_reclaim) {
    RANGEFS_RETURN_IF_ERROR(
        authorize_reclaim(compound, required_access, ReclaimBounds::make_for_lock(lock.range)));
  } else {
    const FileUse use = get_lock_use(lock);
    if (!client.is_reclaim_complete && !is_delegated_use(*file, client, use)) return Status::kGrace;
    RANGEFS_RETURN_IF_ERROR(
        wait_for_grace(compound, *file, use, lock.range, {GraceUse::Kind::kLock, lock.range}));
    // The bounds become durable during the wait. A poll that is about to be denied logs nothing.
    if (args.type >= LockType::kBlockingRead || !file->locks.find_conflict(lock)) bound_request();
    RANGEFS_RETURN_IF_ERROR(wait_for_recall(compound, *file, use, lock.range));
  }

  RANGEFS_RETURN_IF_ERROR(check_lock_limits(compound, *file, args, lock));
  if (!args.is_reclaim && !is_delegated_use(*file, client, get_lock_use(lock))) {
    RANGEFS_RETURN_IF_ERROR(KernelClientGuard{compound}.check_lock(*file, owner, lock));
  }
  const LockRequest request{owner, lock};
  RANGEFS_RETURN_IF_ERROR(arbitrate_lock(compound, *file, args, request));
  if (is_refused_by_restore_mark(compound, *file)) {
    wake_lock_waiters(*compound.context, *file, lock.range);
    return Status::kIo;
  }

  bound_request();
  require_durable_bounds(compound, *state.holder);
  if (!is_new_owner) state.lock->version.increment_seqid();
  const LockState& lock_state =
      is_new_owner ? update_lock_state(*file, *state.holder, *state.open, owner, lock.owner)
                   : *state.lock;
  lock.owner = lock_state.owner_id;
  if (is_new_owner) file->lock_owners.at(lock.owner).uid = compound.caller.uid;
  const bool may_unblock = lock.kind == LockKind::kShared && !file->lock_waiters.empty();
  // The lock may be a downgrade, or block a writer to which other waiters have yielded.
  const bool may_unblock_others =
      may_unblock && (file->locks.has_locks(lock.owner) || has_unblocked_writer(*file, lock.range));
  apply_lock(compound, *file, {owner, lock}, args.is_reclaim);
  reply_stateid(compound, lock_state.version);
  if (file->stale_pages) record_lock_request(compound, *file, lock.owner, args.is_reclaim);
  if (!args.is_reclaim) file->count_access(state.holder, lock.kind);
  if (client.serial == file->first_lock_client_serial) file->first_lock_deadline = {};
  compound.add_statistic(&ServerStatistics::locks_granted);
  if (args.is_reclaim) compound.add_statistic(&ServerStatistics::locks_reclaimed);
  if (may_unblock_others) {
    wake_lock_waiters(*compound.context, *file, lock.range);
  } else if (may_unblock) {
    // The owner's own waiters yield to fewer others once it has a lock.
    wake_owner_waiters(*compound.context, *file, lock.range, file->lock_owners.at(lock.owner));
  }
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LockTArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(lock, decode_lock(compound, args));
  Client& client = compound.get_client();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  if (file->find_holder(client) == nullptr &&
      Authorizer::get_allowed_access(compound.caller, get_security(metadata)) == 0 &&
      !compound.caller.is_owner_of(metadata)) {
    return Status::kAccess;
  }
  RANGEFS_RETURN_IF_ERROR(wait_for_grace_and_recall(compound, *file, get_lock_use(lock), lock.range,
                                                    {GraceUse::Kind::kLock, lock.range}));
  lock.owner = find_owner_id(*file, client, args.owner.name);
  const auto conflict = find_live_conflict(*compound.context, *file, client, lock);
  return conflict ? reply_denied(compound, *file, *conflict) : Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LockUArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(lock, decode_lock(compound, args));
  ServerState& server = compound.get_server();
  // The next holder must not get the lock while a crash could undo a write earlier in the compound.
  if (compound.required_position > server.store.get_durable_position()) {
    continue_when_durable(compound, make_wake_callback(compound));
    return kSuspended;
  }
  RANGEFS_RETURN_IF_ERROR(KernelClientGuard{compound}.check_unlock(args.stateid, lock.range));
  return release_range(compound, args.stateid, lock.range, /*has_reply=*/true);
}

Status restrict_lock_status(const Client& client, nfs::Op op, Status status) {
  if ((op != nfs::Op::kLock && op != nfs::Op::kLockT) || client.features != 0) return status;
  if (op == nfs::Op::kLockT && status == Status::kExpired) return Status::kDeadSession;
  // The only final status of both operations that blames neither the caller nor another lock. Linux
  // reports it as EIO.
  return status == Status::kIo || status == Status::kNoSpc ? Status::kLockRange : status;
}

void apply_refused_unlock(Compound& compound, XdrReader reader) {
  const auto read_operation = [&]<typename Args>(Args& args) {
    return reader.read_value<nfs::Op>() == Args::kOp && reader(args);
  };
  nfs::CompoundHeader header;
  nfs::SequenceArgs sequence;
  nfs::PutFhArgs put_file;
  nfs::LockUArgs unlock;
  if (!reader(header) || !read_operation(sequence) || !read_operation(put_file) ||
      !read_operation(unlock)) {
    return;
  }
  compound.session = find_session(compound.get_server(), sequence.session_id, *compound.connection);
  const auto range = LockRange::from_length(unlock.offset, unlock.length);
  if (range && compound.session && compound.get_client().is_linux &&
      execute_operation(compound, put_file) == Status::kOk) {
    static_cast<void>(release_range(compound, unlock.stateid, *range, /*has_reply=*/false));
  }
}

}  // namespace rangefs

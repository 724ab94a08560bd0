// The kernel's lock owner identifies the descriptor table for a POSIX lock and the open file
// description for an OFD lock, and nothing tells the two apart. It sends no unlock on close:
// FLUSH, sent for every close, names the POSIX owner, and PosixLockTable finds the locks that end
// at RELEASE.

#include "mount/handlers/lock_handler.h"

#include <sys/file.h>

#include "base/snapshot_directory.h"
#include "mount/handlers/lock_acquisition.h"
#include "mount/process/call_arguments.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

constexpr uint64_t kMaximumOffset = std::numeric_limits<off_t>::max();
/// The kernel's owner IDs are scrambled 64-bit values, so small ones are free.
constexpr client::LockOwner kWalIndexOwner{.id = 2};
/// A wait with a timeout is never reported as a deadlock, which flock has no error for.
constexpr client::Timeout kFlockTimeout = std::chrono::years{100};

/// The ID 0 would mean a File's private owner.
uint64_t get_owner_id(const fuse_file_info* info) {
  return std::max<uint64_t>(info->lock_owner, 1);
}

client::LockRequest make_lock_request(const fuse_file_info* info, const struct flock& lock) {
  const uint64_t length = lock.l_len == 0 ? client::kToEndOfFile : lock.l_len;
  return {.range = {static_cast<uint64_t>(lock.l_start), length},
          .type = lock.l_type == F_RDLCK ? client::LockType::kShared : client::LockType::kExclusive,
          .owner = {get_owner_id(info), static_cast<uint32_t>(lock.l_pid)}};
}

client::LockRequest make_wal_index_lock() {
  return {
      .range = WalIndexRegistry::kLockRange, .owner = kWalIndexOwner, .timeout = client::kNoWait};
}

/// `lock`, for a system call whose earlier steps began at `start_time`.
client::LockRequest add_prior_wait(client::LockRequest lock, TimePoint start_time) {
  lock.prior_wait = BootClock::now() - start_time;
  return lock;
}

struct flock make_flock(const client::ConflictingLock& conflict) {
  // Other clients can lock offsets that off_t cannot represent.
  const uint64_t offset = std::min(conflict.range.offset, kMaximumOffset);
  const uint64_t length =
      conflict.range.length > kMaximumOffset - offset ? 0 : conflict.range.length;
  struct flock lock {};
  lock.l_type = conflict.type == client::LockType::kShared ? F_RDLCK : F_WRLCK;
  lock.l_start = static_cast<off_t>(offset);
  lock.l_len = static_cast<off_t>(length);
  lock.l_pid = conflict.is_same_client ? static_cast<pid_t>(conflict.process_id) : 0;
  return lock;
}

}  // namespace

off_t LockHandler::record_wal_request(Inode& inode, const OpenHandle& handle,
                                      const struct flock& lock) {
  // Nobody writes an index in a snapshot, so any number of mounts can use it.
  if ((handle.file.get_node().attributes.file_id & kSnapshotFileIdFlag) != 0) return 0;
  return wal_indexes_.record_lock_request(inode, lock);
}

void LockHandler::test_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info,
                            struct flock* lock) {
  const off_t wal_shift =
      record_wal_request(inodes_.get_inode(node_id), files_.get_handle(info), *lock);
  lock->l_start += wal_shift;
  const client::File file = files_.get_handle(info).file;
  const auto reply = [this, request, wal_shift,
                      caller_id = credentials_.get_thread(request).process_id](
                         const std::optional<client::ConflictingLock>& conflict) {
    struct flock result {
      .l_type = F_UNLCK
    };
    if (conflict) result = make_flock(*conflict);
    // FUSE cannot report the ID -1 of an OFD lock. lockf takes the caller's own ID for no conflict.
    if (result.l_pid != 0 && result.l_pid == caller_id &&
        descriptions_->has_shared_lock(caller_id)) {
      result.l_pid = 0;
    }
    if (result.l_start >= wal_shift) result.l_start -= wal_shift;
    fuse_reply_lock(request, &result);
  };
  const client::LockRequest query = make_lock_request(info, *lock);
  // Only F_OFD_GETLK accepts this type. It asks for the description's own locks.
  if (lock->l_type == F_UNLCK) {
    if (file.is_lost()) return reply_error(request, {.code = client::ErrorCode::kLockLost});
    return reply(inodes_.get_inode(node_id).locks.find_lock(query.owner.id, files_.get_handle(info),
                                                            query.range));
  }
  const auto finish =
      interrupts_.make_query_callback<std::optional<client::ConflictingLock>>(request, reply);
  if (wal_shift == 0 || files_.get_handle(info).access == client::Access::kRead) {
    return file.test_lock_async(query, finish);
  }
  // SQLite trusts the index if it finds a shared lock, which holds only for one of this mount.
  file.lock_async(make_wal_index_lock(), [=](const client::Result<client::Grantor>& result) {
    if (result) return file.test_lock_async(query, finish);
    if (client::get_errno(result.error()) != EAGAIN)
      return finish(tl::make_unexpected(result.error()));
    finish(client::ConflictingLock{.range = query.range, .type = client::LockType::kExclusive});
  });
}

LockHandler::PendingLock LockHandler::add_pending_lock(fuse_req_t request, Inode& inode,
                                                       const OpenHandle& handle,
                                                       const client::LockRequest& lock) {
  std::shared_ptr<PosixLockTable> owners{inode.shared_from_this(), &inode.locks};
  const Thread thread = credentials_.get_thread(request);
  descriptions_->record_request(reinterpret_cast<uint64_t>(&handle), owners, lock.owner.id,
                                thread.process_id, thread.thread_id);
  return std::make_shared<PosixLockTable::Request>(std::move(owners), handle, lock,
                                                   thread.thread_id);
}

void LockHandler::acquire_lock(fuse_req_t request, Inode* inode, OpenHandle& handle,
                               const client::File& file, const client::LockRequest& lock,
                               const PendingLock& pending) {
  const auto acquisition = std::make_shared<LockAcquisition>(
      LockAcquisition::Services{client_, interrupts_, coherence_, fence_},
      LockAcquisition::Call{
          request, inode, handle, file, lock, pending,
          inode == nullptr ? Duration{} : services_.directory_cache.get_min_round_trip(*inode)});
  if (inode == nullptr || !inode->pending_releases.has_release())
    return acquisition->start_attempt();
  inode->pending_releases.call_after_releases([acquisition] { acquisition->start_attempt(); });
}

void LockHandler::call_when_written_back(fuse_req_t request, WriteBackCall call, Inode& inode,
                                         std::function<void()> next) {
  call.may_time_out = true;
  write_back_handler_.write_back_pages(call, inode,
                                       [request, next = std::move(next)](int error_number) {
                                         if (error_number == 0) return next();
                                         fuse_reply_err(request, error_number);
                                       });
}

void LockHandler::set_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info,
                           struct flock* lock, int should_wait) {
  Inode& inode = inodes_.get_inode(node_id);
  OpenHandle& handle = files_.get_handle(info);
  const client::File file = handle.file;
  const off_t wal_shift = record_wal_request(inode, handle, *lock);
  lock->l_start += wal_shift;
  client::LockRequest change = make_lock_request(info, *lock);
  WriteBackCall call =
      write_back_handler_.make_write_back_call(request, inode, handle, change.owner.id);
  call.reports_failures = lock->l_type == F_UNLCK || call.has_exclusive_lock;
  if (lock->l_type == F_UNLCK) {
    const auto unlock = [=, &inode] {
      inode.locks.record_unlock(change.owner.id, change.range);
      file.unlock_async(change.range, change.owner, make_status_callback(request));
    };
    return wal_shift != 0 ? unlock() : call_when_written_back(request, call, inode, unlock);
  }
  change.timeout = should_wait != 0 ? client::kWaitForever : client::kNoWait;
  const auto pending = add_pending_lock(request, inode, handle, change);
  const TimePoint start_time = BootClock::now();
  if (wal_shift != 0) {
    file.lock_async(
        make_wal_index_lock(), [=, this, &handle](const client::Result<client::Grantor>& result) {
          if (!result) return reply_error(request, result.error());
          acquire_lock(request, nullptr, handle, file, add_prior_wait(change, start_time), pending);
        });
    return;
  }
  const auto acquire = [=, this, &inode, &handle] {
    acquire_lock(request, &inode, handle, file, add_prior_wait(change, start_time), pending);
  };
  // A shared lock may be a downgrade.
  lock->l_type == F_WRLCK ? acquire() : call_when_written_back(request, call, inode, acquire);
}

void LockHandler::acquire_flock(fuse_req_t request, Inode& inode, OpenHandle& handle,
                                const client::LockRequest& lock, const client::Caller& caller) {
  const auto acquire = [&](const client::File& file) {
    acquire_lock(request, &inode, handle, file, lock,
                 add_pending_lock(request, inode, handle, lock));
  };
  if (!caller || handle.file.is_lost()) return acquire(handle.file);
  std::unique_lock guard(handle.flock_mutex);
  const std::optional<client::File> file = handle.flock_file;
  guard.unlock();
  if (file) return acquire(*file);
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kCancelOnSignal);
  const client::Callback<client::File> on_opened =
      [=, this, &inode, &handle](const client::Result<client::File>& opened) {
        interrupts_.finish_request(ticket);
        // This project's server also grants a shared lock through a write-only open.
        if (!opened && client::get_errno(opened.error()) == EACCES &&
            lock.type == client::LockType::kShared) {
          return acquire_flock(request, inode, handle, lock, std::nullopt);
        }
        // Even a non-blocking lock waits for an unreachable server.
        if (!opened && opened.error().code != client::ErrorCode::kTimedOut)
          return reply_error(request, opened.error());
        if (const std::lock_guard file_guard(handle.flock_mutex); opened && !handle.flock_file) {
          handle.flock_file = *opened;
        }
        acquire_flock(request, inode, handle, lock, caller);
      };
  const client::OpenOptions options{.timeout = lock.timeout, .caller = caller};
  interrupts_.set_request_id(ticket, client_.open_handle_async(inode.handle, options, on_opened));
}

void LockHandler::set_flock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info,
                            int operation) {
  Inode& inode = inodes_.get_inode(node_id);
  OpenHandle& handle = files_.get_handle(info);
  if (handle.flock_owner_id == 0) handle.flock_owner_id = kWalIndexOwner.id + ++flock_owner_count_;
  const auto [process_id, thread_id] = credentials_.get_thread(request);
  const bool is_exclusive = (operation & LOCK_EX) != 0;
  const client::LockRequest lock{
      .type = is_exclusive ? client::LockType::kExclusive : client::LockType::kShared,
      .owner = {handle.flock_owner_id,
                static_cast<uint32_t>(process_id != 0 ? process_id : thread_id)},
      .timeout = operation & LOCK_NB ? client::kNoWait : kFlockTimeout};
  WriteBackCall call =
      write_back_handler_.make_write_back_call(request, inode, handle, lock.owner.id);
  call.reports_failures = (operation & LOCK_UN) != 0 || call.has_exclusive_lock;
  const auto unlock = [lock, &inode, file = handle.file](client::Callback<void> callback) {
    inode.locks.record_unlock(lock.owner.id, lock.range);
    file.unlock_async(lock.range, lock.owner, std::move(callback));
  };
  if (operation & LOCK_UN) {
    return call_when_written_back(request, call, inode,
                                  [=] { unlock(make_status_callback(request)); });
  }
  // flock works on any descriptor, but NFS requires an open whose access matches the lock type.
  const bool lacks_access =
      handle.access == (is_exclusive ? client::Access::kRead : client::Access::kWrite);
  client::Caller caller;
  if (lacks_access) caller = credentials_.read_credentials(request);
  const auto acquire = [=, this, &inode, &handle, start_time = BootClock::now()] {
    acquire_flock(request, inode, handle, add_prior_wait(lock, start_time), caller);
  };
  if (!is_exclusive) return call_when_written_back(request, call, inode, acquire);
  if (!inode.locks.has_lock(lock.owner.id) || inode.locks.has_exclusive_lock(lock.owner.id)) {
    return acquire();
  }
  // As on a local file system, an upgrade first releases the shared lock. Otherwise two holders
  // that both upgrade would deadlock.
  call.reports_failures = true;
  call_when_written_back(request, call, inode, [=] {
    unlock([=](const client::Result<void>& result) { reply_result(request, result, acquire); });
  });
}

void LockHandler::flush_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const OpenHandle& handle = files_.get_handle(info);
  const bool may_release_locks = handle.flock_owner_id != 0 || !inode.locks.is_empty();
  const client::LockOwner owner{get_owner_id(info)};
  // The kernel would fail these calls after their grant, and send no unlock. The close of a
  // duplicate sends the same request, so an untraceable caller's wait ends in both cases.
  for (const client::RequestId request_id :
       inode.locks.cancel_requests(owner.id, handle, [&](pid_t thread_id) {
         return may_lock_closed_descriptor(thread_id, inode.inode_number);
       })) {
    client_.cancel(request_id);
  }
  const bool ends_exclusive_lock = inode.locks.record_close(owner.id);
  // Unlike an unlock, a close cannot keep its locks after a failed write-back.
  const auto unlock = [=, this, file = handle.file, access = handle.access](int error_number) {
    const auto reply = interrupts_.make_commit_reply(request, file);
    reply->record_error(error_number);
    const auto record_result = [reply](const client::Result<void>& result) {
      if (!result) reply->record_error(client::get_errno(result.error()));
    };
    // Every write is stable, so this only reports a lost file.
    if (access != client::Access::kRead) file.commit_async(record_result);
    file.unlock_all_async(owner, record_result);
  };
  WriteBackCall call = write_back_handler_.make_write_back_call(request, inode, handle);
  const auto finish = [=, this](int error_number) {
    if (error_number == 0 || !ends_exclusive_lock) return unlock(error_number);
    write_back_handler_.discard_failed_changes(&call, [=] { unlock(error_number); });
  };
  if (!may_release_locks || mapped_inodes_.list_inodes().empty())
    return write_back_handler_.resend_own_changes(call, inode, finish);
  // The locks of the description end if this is its last descriptor.
  call.has_exclusive_lock = ends_exclusive_lock || inode.locks.has_exclusive_lock(handle);
  call.has_mappings = has_mapped_program(call.thread.thread_id);
  // The kernel has written back this file, and at exit and execve all of the process's others too.
  call.has_mappings || call.has_exclusive_lock
      ? write_back_handler_.write_back_pages(call, inode, finish)
      : write_back_handler_.resend_own_changes(call, inode, finish);
}

void LockHandler::release_description_locks(Inode& inode, const OpenHandle& handle) {
  // A failure means that the state is lost, so the locks are gone anyway.
  const auto ignore_result = [](const client::Result<void>& /*result*/) {};
  for (const auto& [owner_id, range, ends_last_exclusive_lock] :
       inode.locks.remove_handle(handle)) {
    if (ends_last_exclusive_lock) write_back_handler_.discard_failed_changes(nullptr, [] {});
    range ? handle.file.unlock_async(*range, {owner_id}, ignore_result)
          : handle.file.unlock_all_async({owner_id}, ignore_result);
  }
  // A remaining reader without a lock is not SQLite.
  if (inode.is_wal_index && inode.writable_files.is_empty() && inode.locks.is_empty()) {
    handle.file.unlock_all_async(kWalIndexOwner, ignore_result);
  }
}

}  // namespace rangefs::mount

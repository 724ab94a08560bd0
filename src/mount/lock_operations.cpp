// The FileSystem handlers for POSIX, open file description (OFD) and flock locks.
//
// The kernel's lock owner identifies the descriptor table for a POSIX lock and the open file
// description for an OFD lock, and nothing tells the two apart. It sends no unlock on close:
// FLUSH, sent for every close, names the POSIX owner, and the owners that remain at RELEASE are
// OFD.

#include <sys/file.h>

#include "mount/file_system.h"

namespace rangefs::mount {
namespace {

constexpr uint64_t kMaximumOffset = std::numeric_limits<off_t>::max();

/// The ID 0 means a File's private owner, which holds the flock lock.
uint64_t get_owner_id(const fuse_file_info* info) {
  return std::max<uint64_t>(info->lock_owner, 1);
}

client::LockRequest make_lock_request(const fuse_file_info* info, const struct flock& lock) {
  const uint64_t length = lock.l_len == 0 ? client::kToEndOfFile : lock.l_len;
  return {.range = {static_cast<uint64_t>(lock.l_start), length},
          .type = lock.l_type == F_RDLCK ? client::LockType::kShared : client::LockType::kExclusive,
          .owner = {get_owner_id(info), static_cast<uint32_t>(lock.l_pid)}};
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

void FileSystem::test_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info,
                           struct flock* lock) {
  const off_t wal_shift = get_wal_lock_shift(node_id, *lock);
  lock->l_start += wal_shift;
  run_query(
      request,
      [&, file = files_.get_handle(info).file](const client::Caller& /*caller*/) {
        return file.test_lock(make_lock_request(info, *lock));
      },
      [&](const std::optional<client::ConflictingLock>& conflict) {
        lock->l_type = F_UNLCK;
        if (conflict) *lock = make_flock(*conflict);
        if (lock->l_start >= wal_shift) lock->l_start -= wal_shift;
        fuse_reply_lock(request, lock);
      });
}

void FileSystem::acquire_lock(fuse_req_t request, fuse_ino_t node_id, OpenHandle& handle,
                              const client::File& file, const client::LockRequest& lock) {
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kCancelOnSignal);
  ++handle.pending_lock_count;
  const auto reply = [this, ticket, node_id,
                      &handle](const client::Result<client::Grantor>& result) {
    interrupts_.finish_request(ticket);
    listings_.invalidate_entries();
    --handle.pending_lock_count;
    if (result && node_id != 0) return reply_lock_granted(ticket.request, node_id);
    fuse_reply_err(ticket.request, result ? 0 : client::get_errno(result.error()));
  };
  interrupts_.set_request_id(ticket, file.lock_async(lock, reply));
}

void FileSystem::set_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info,
                          struct flock* lock, int should_wait) {
  OpenHandle& handle = files_.get_handle(info);
  const client::File file = handle.file;
  const off_t wal_shift = get_wal_lock_shift(node_id, *lock);
  lock->l_start += wal_shift;
  client::LockRequest change = make_lock_request(info, *lock);
  if (lock->l_type == F_UNLCK) {
    if (wal_shift == 0 && !write_back_pages(request, node_id)) return;
    return file.unlock_async(change.range, change.owner, make_status_callback(request));
  }
  change.timeout = should_wait != 0 ? client::kWaitForever : client::kNoWait;
  inodes_.get_inode(node_id).handle_by_lock_owner[change.owner.id] = &handle;
  if (wal_shift != 0) {
    if (claim_wal_index(request, file)) acquire_lock(request, 0, handle, file, change);
  } else if (lock->l_type == F_WRLCK || write_back_pages(request, node_id)) {  // May downgrade.
    acquire_lock(request, node_id, handle, file, change);
  }
}

void FileSystem::set_flock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info,
                           int operation) {
  OpenHandle& handle = files_.get_handle(info);
  const bool is_exclusive = (operation & LOCK_EX) != 0;
  const client::LockRequest lock{
      .type = is_exclusive ? client::LockType::kExclusive : client::LockType::kShared,
      .owner = {.process_id = static_cast<uint32_t>(fuse_req_ctx(request)->pid)},
      .timeout = operation & LOCK_NB ? client::kNoWait : client::kWaitForever};
  // flock works on any descriptor, but NFS requires an open whose access matches the lock type.
  const bool lacks_access =
      handle.access == (is_exclusive ? client::Access::kRead : client::Access::kWrite);
  // As on a local file system, an upgrade first releases the shared lock. Otherwise two holders
  // that both upgrade would deadlock.
  const bool is_upgrade = handle.has_shared_flock.exchange(operation & LOCK_SH) && is_exclusive;
  const client::Caller caller =
      lacks_access ? credentials_.get_credentials(request) : client::Caller{};
  if (!is_exclusive && !write_back_pages(request, node_id)) return;

  std::unique_lock guard(handle.flock_mutex, std::defer_lock);
  if (lacks_access || is_upgrade || !guard.try_lock()) {
    loop_.release_leadership();
    guard.lock();
  }
  client::File file = handle.flock_file.value_or(handle.file);
  if (operation & LOCK_UN) {
    guard.unlock();
    return file.unlock_async(lock.range, lock.owner, make_status_callback(request));
  }
  const bool needs_open = lacks_access && !handle.flock_file;
  client::Result<void> result;
  if (is_upgrade || needs_open) result = file.unlock(lock.range, lock.owner);
  if (result && needs_open) {
    result = client_.open_handle(get_handle(node_id), {.caller = caller})
                 .map([&](const client::File& opened) { handle.flock_file = file = opened; });
  }
  guard.unlock();
  if (!result) return reply_status(request, result);
  acquire_lock(request, node_id, handle, file, lock);
}

void FileSystem::flush_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  auto& handle_by_owner = inodes_.get_inode(node_id).handle_by_lock_owner;
  const auto entry = handle_by_owner.find(get_owner_id(info));
  // If another thread still waits for a lock, the entry stays, so that RELEASE undoes its grant.
  if (entry != handle_by_owner.end() && entry->second->pending_lock_count == 0) {
    handle_by_owner.erase(entry);
  }
  const client::File file = files_.get_handle(info).file;
  file.unlock_all_async({get_owner_id(info)}, make_status_callback(request));
}

void FileSystem::release_description_locks(Inode& inode, const OpenHandle& handle) {
  // A failure means that the state is lost, so the locks are gone anyway.
  const auto ignore_result = [](const client::Result<void>& /*result*/) {};
  // Closing the File would release the flock lock too, but only after a commit, and a later lock
  // request could overtake that.
  handle.flock_file.value_or(handle.file).unlock_all_async({}, ignore_result);
  absl::erase_if(inode.handle_by_lock_owner, [&](const auto& entry) {
    if (entry.second != &handle) return false;
    handle.file.unlock_all_async({entry.first}, ignore_result);
    return true;
  });
}

}  // namespace rangefs::mount

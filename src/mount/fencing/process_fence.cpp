#include "mount/fencing/process_fence.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/process_status.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

template <typename Arguments>
const Arguments& get_arguments(const fuse_in_header& header) {
  return *reinterpret_cast<const Arguments*>(&header + 1);
}

/// The open file description through which the request reads, changes or locks; otherwise 0.
uint64_t get_file_handle(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_SETATTR: {
      const auto& arguments = get_arguments<fuse_setattr_in>(header);
      return (arguments.valid & FATTR_FH) != 0 ? arguments.fh : 0;
    }
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_FSYNC:
    case FUSE_FALLOCATE:
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return get_arguments<uint64_t>(header);
    default:
      return 0;
  }
}

/// The request gives something up, has no reply, or writes back pages for any process.
bool is_always_admitted(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_SETLK:
    case FUSE_SETLKW:
      return get_arguments<fuse_lk_in>(header).lk.type == F_UNLCK;
    case FUSE_WRITE:
      return (get_arguments<fuse_write_in>(header).write_flags & FUSE_WRITE_CACHE) != 0;
    case FUSE_FLUSH:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
    case FUSE_DESTROY:
      return true;
    default:
      return false;
  }
}

bool is_change(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_OPEN:
      return (get_arguments<fuse_open_in>(header).flags & O_TRUNC) != 0;
    case FUSE_WRITE:
    case FUSE_SETATTR:
    case FUSE_FALLOCATE:
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
      return true;
    default:
      return false;
  }
}

bool is_open_for_writing(const fuse_in_header& header) {
  return header.opcode == FUSE_OPEN &&
         (get_arguments<fuse_open_in>(header).flags & O_ACCMODE) != O_RDONLY;
}

UniqueFd open_pidfd(pid_t process_id) {
  return UniqueFd{static_cast<int>(syscall(SYS_pidfd_open, process_id, 0))};
}

bool has_exited(const UniqueFd& process) {
  pollfd entry{process.get(), POLLIN, 0};
  return !process || poll(&entry, 1, 0) > 0;
}

}  // namespace

bool ProcessFence::Fence::has_thread(pid_t thread_id) const {
  return process && thread_id > 0 && (tgkill(process_id, thread_id, 0) == 0 || errno == EPERM);
}

void ProcessFence::drop_pages(const std::shared_ptr<Inode>& inode,
                              std::function<void(bool)> callback) {
  if (!inode->is_mapped) return callback(true);
  invalidator_.run_task(
      inode->node_id,
      [this, inode] { return invalidator_.invalidate_pages(inode->node_id, *inode->mapped_file); },
      std::move(callback));
}

void ProcessFence::remove_finished_fences() {
  std::erase_if(fences_, [this](Fence& fence) {
    if (has_exited(fence.process)) fence.process.reset();
    std::erase_if(fence.dependents, has_exited);
    if (fence.process || !fence.dependents.empty() || !fence.file_handles.empty() ||
        fence.is_dropping_mappings) {
      return false;
    }
    for (const auto& inode : fence.mappable_inodes) {
      // The cached pages may have stores whose write-back was refused.
      drop_pages(inode, [inode](bool /*is_dropped*/) { inode->read_write_files.end_revocation(); });
    }
    return true;
  });
}

void ProcessFence::forget_lockers(const fuse_in_header& header) {
  if (header.opcode != FUSE_RELEASE && header.opcode != FUSE_FLUSH) return;
  const auto file_handle = get_arguments<uint64_t>(header);
  if (header.opcode == FUSE_RELEASE) {
    lost_locks_.remove_description(file_handle);
  } else {
    lost_locks_.record_close(file_handle, get_arguments<fuse_flush_in>(header).lock_owner,
                             static_cast<pid_t>(header.pid));
  }
  const auto lockers = lockers_.find(file_handle);
  if (lockers == lockers_.end()) return;
  if (header.opcode == FUSE_RELEASE) {
    for (const auto& [owner_id, locker] : lockers->second)
      transferred_locks_.erase({file_handle, locker.process_id});
    lockers_.erase(lockers);
    for (Fence& fence : fences_) fence.file_handles.erase(file_handle);
  } else {
    lockers->second.erase(get_arguments<fuse_flush_in>(header).lock_owner);
    if (lockers->second.empty()) return;
    const auto closer = get_recent_process_status(static_cast<pid_t>(header.pid));
    for (const auto& [owner_id, locker] : lockers->second) {
      if (closer && closer->process_id == locker.process_id)
        transferred_locks_.emplace(file_handle, locker.process_id);
    }
  }
}

bool ProcessFence::has_transferred_lock(pid_t process_id) {
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(transferred_locks_,
                             [&](const auto& entry) { return entry.second == process_id; });
}

bool ProcessFence::admit_request(const fuse_in_header& header) {
  const auto thread_id = static_cast<pid_t>(header.pid);
  const uint64_t file_handle = get_file_handle(header);
  const std::lock_guard lock{mutex_};
  forget_lockers(header);
  remove_finished_fences();
  if (is_always_admitted(header)) return true;
  if (std::ranges::any_of(fences_, [&](const Fence& fence) {
        return fence.file_handles.contains(file_handle) || fence.has_thread(thread_id);
      })) {
    return false;
  }
  // Every open examines its process, while no new descriptor can be taken for an inherited one.
  if ((is_change(header) || header.opcode == FUSE_OPEN) &&
      lost_locks_.depends_on_lost_lock(thread_id) &&
      (is_change(header) || is_open_for_writing(header))) {
    return false;
  }
  // The kernel does not name the descriptor of an fchmod, fchown or futimens.
  if (header.opcode == FUSE_SETATTR &&
      (get_arguments<fuse_setattr_in>(header).valid & FATTR_SIZE) == 0 &&
      lost_locks_.may_have_lost_descriptor(thread_id, inodes_.get_inode(header.nodeid))) {
    return false;
  }
  if (is_change(header)) {
    pending_changes_[header.unique] = {thread_id, file_handle, header.nodeid, BootClock::now()};
  } else if (header.opcode == FUSE_LOOKUP || header.opcode == FUSE_GETATTR ||
             header.opcode == FUSE_READLINK) {
    pending_lookups_[header.unique] = {thread_id, header.opcode == FUSE_LOOKUP};
  }
  return true;
}

bool ProcessFence::finish_request(uint64_t unique_id, const void* result) {
  std::unique_lock lock{mutex_};
  // Its waiters run when it is destroyed.
  const auto change = pending_changes_.extract(unique_id);
  const auto lookup = pending_lookups_.extract(unique_id);
  lock.unlock();
  if (!lookup || !lookup.mapped().is_stale) return true;
  if (lookup.mapped().returns_entry && result != nullptr) {
    const fuse_ino_t node_id = static_cast<const fuse_entry_out*>(result)->nodeid;
    if (node_id != 0) inodes_.remove_references(node_id, 1);
  }
  return false;
}

void ProcessFence::mark_stale_requests() {
  const auto mark_requests = [this](auto& requests) {
    for (auto& [unique_id, request] : requests) {
      request.is_stale = request.is_stale || lost_locks_.depends_on_lost_lock(request.thread_id);
    }
  };
  mark_requests(pending_changes_);
  mark_requests(pending_lookups_);
}

bool ProcessFence::has_stale_request(pid_t thread_id) {
  const std::lock_guard lock{mutex_};
  return lost_locks_.depends_on_lost_lock(thread_id) ||
         std::ranges::any_of(pending_changes_, [&](const auto& entry) {
           return entry.second.is_stale && entry.second.thread_id == thread_id;
         });
}

void ProcessFence::handle_lost_file(const client::Event& event) {
  // The server no longer reports changes of the cached pages.
  for (const auto& inode : inodes_.list_mapped_inodes()) {
    if (inode->handle == event.file) drop_pages(inode, [](bool /*is_dropped*/) {});
  }
  if (event.owner_ids.empty()) return;
  const std::lock_guard lock{mutex_};
  for (const auto& [file_handle, lockers] : lockers_) {
    for (const auto& [owner_id, locker] : lockers) {
      if (!std::ranges::binary_search(event.owner_ids, owner_id) || !locker.file.is_lost() ||
          locker.file.get_node().handle != event.file) {
        continue;
      }
      spdlog::error(
          "process {} has lost a lock; its changes fail with EIO until it closes that file",
          locker.process_id);
      lost_locks_.add_lost_lock(file_handle, owner_id, locker.process_id, locker.request_time);
    }
  }
  mark_stale_requests();
}

bool ProcessFence::has_change_before(fuse_ino_t node_id, TimePoint time) {
  const std::lock_guard lock{mutex_};
  return std::ranges::any_of(pending_changes_, [&](const auto& entry) {
    return entry.second.node_id == node_id && entry.second.start_time < time;
  });
}

void ProcessFence::call_after_changes(fuse_ino_t node_id, std::function<void()> next) {
  const auto waiter =
      std::make_shared<CompletionGroup>([next = std::move(next)](int /*error_number*/) { next(); });
  const std::lock_guard lock{mutex_};
  for (auto& [unique_id, change] : pending_changes_) {
    if (change.node_id == node_id) change.waiters.push_back(waiter);
  }
}

void ProcessFence::record_lock_request(uint64_t file_handle, const client::File& file,
                                       client::LockOwner owner) {
  const auto thread_id = static_cast<pid_t>(owner.process_id);
  const std::lock_guard lock{mutex_};
  const auto [entry, is_new] = lockers_[file_handle].try_emplace(owner.id, Locker{file});
  const bool is_new_requester = entry->second.requester_ids.insert(thread_id).second;
  if (is_new) {
    const auto status = get_recent_process_status(thread_id);
    entry->second.process_id = status ? status->process_id : thread_id;
    entry->second.request_time = BootClock::now();
  }
  // The request may have been admitted just before its process was revoked.
  for (Fence& fence : fences_) {
    if (!is_new_requester || !fence.has_thread(thread_id)) continue;
    entry->second.is_revoked = true;
    fence.file_handles.insert(file_handle);
  }
}

bool ProcessFence::release_if_revoked(uint64_t file_handle, client::LockOwner owner) {
  std::unique_lock lock{mutex_};
  if (fences_.empty()) return false;
  const auto& lockers = lockers_[file_handle];
  const auto locker = lockers.find(owner.id);
  if (locker == lockers.end() || !locker->second.is_revoked) return false;
  // The owner's earlier locks must outlast the steps of its revocation.
  const auto release = locker->second.release.lock();
  const client::File file = locker->second.file;
  lock.unlock();
  if (!release) file.unlock_all_async(owner, [](const client::Result<void>& /*result*/) {});
  return true;
}

bool ProcessFence::may_read_pages(const Inode& inode) {
  const std::lock_guard lock{mutex_};
  return std::ranges::none_of(fences_, [&](const Fence& fence) {
    return fence.mapped_inode_numbers.contains(inode.inode_number);
  });
}

bool ProcessFence::drop_mappings(Fence& fence) {
  absl::flat_hash_set<ino_t> numbers;
  std::vector<std::shared_ptr<Inode>> mappable_inodes;
  std::vector<UniqueFd> dependents;
  for (const pid_t process_id : list_process_ids()) {
    if (process_id != fence.process_id && !lost_locks_.depends_on_lost_lock(process_id)) continue;
    // In this order, because a mapping outlives its descriptor.
    const auto inodes = lost_locks_.list_mappable_files(process_id);
    const auto mapped_numbers = list_shared_mappings(process_id);
    dependents.push_back(open_pidfd(process_id));
    // Nothing shows that it has no mapping.
    if (!mapped_numbers && !has_exited(dependents.back())) return false;
    if (mapped_numbers) numbers.insert(mapped_numbers->begin(), mapped_numbers->end());
    mappable_inodes.insert(mappable_inodes.end(), inodes.begin(), inodes.end());
  }
  std::erase_if(mappable_inodes,
                [&](const auto& inode) { return numbers.contains(inode->inode_number); });
  absl::flat_hash_set<ino_t> dropped_numbers = numbers;
  for (const auto& inode : mappable_inodes) dropped_numbers.insert(inode->inode_number);
  std::unique_lock lock{mutex_};
  if (!read_process_node(fence.process_id) && !has_exited(fence.process)) return false;
  fence.dependents = std::move(dependents);
  fence.mapped_inode_numbers = dropped_numbers;
  lock.unlock();
  const bool are_dropped =
      std::ranges::all_of(inodes_.list_mapped_inodes(), [&](const auto& inode) {
        if (!dropped_numbers.contains(inode->inode_number)) return true;
        // The process still has its locks, so what it has stored so far may be written back.
        const bool is_dropped = invalidator_.invalidate_pages(inode->node_id, *inode->mapped_file);
        inode->mapped_file->clear_failures();
        return is_dropped;
      });
  for (const auto& inode : mappable_inodes) inode->read_write_files.begin_revocation();
  lock.lock();
  fence.mappable_inodes = std::move(mappable_inodes);
  fence.mapped_inode_numbers = std::move(numbers);
  return are_dropped;
}

void ProcessFence::revoke_process(pid_t named_id) {
  // The lock owner of a flock names a thread if /proc hides its process.
  const auto status = read_process_status(named_id);
  const pid_t process_id = status ? status->process_id : named_id;
  spdlog::error("the administrator has ended the locks of process {}; its calls fail with EIO",
                process_id);
  const auto owners = std::make_shared<std::vector<std::pair<client::File, uint64_t>>>();
  // Without the release, the server revokes the whole mount after one lease.
  const auto release = std::make_shared<CompletionGroup>([owners](int error_number) {
    if (error_number != 0) return;
    for (const auto& [file, owner_id] : *owners) {
      file.unlock_all_async({owner_id}, [](const client::Result<void>& /*result*/) {});
    }
  });
  std::unique_lock lock{mutex_};
  Fence& fence = fences_.emplace_back(Fence{process_id, open_pidfd(process_id)});
  for (auto& [file_handle, lockers] : lockers_) {
    for (auto& [owner_id, locker] : lockers) {
      if (std::ranges::none_of(locker.requester_ids, [&](pid_t requester_id) {
            return requester_id == named_id || fence.has_thread(requester_id);
          }))
        continue;
      locker.is_revoked = true;
      locker.release = release;
      fence.file_handles.insert(file_handle);
      owners->emplace_back(locker.file, owner_id);
      lost_locks_.add_lost_lock(file_handle, owner_id, process_id, locker.request_time);
    }
  }
  mark_stale_requests();
  for (auto& [unique_id, change] : pending_changes_) {
    if (change.is_stale || fence.file_handles.contains(change.file_handle) ||
        fence.has_thread(change.thread_id)) {
      change.waiters.push_back(release);
    }
  }
  lock.unlock();
  invalidator_.run_task(
      LostLockTable::kQueueId,
      [this, &fence] {
        const bool is_dropped = drop_mappings(fence);
        const std::lock_guard guard{mutex_};
        fence.is_dropping_mappings = false;
        return is_dropped;
      },
      [release](bool is_dropped) { release->record_error(is_dropped ? 0 : EIO); });
}

}  // namespace rangefs::mount

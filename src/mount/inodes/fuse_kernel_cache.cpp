#include "mount/inodes/fuse_kernel_cache.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <filesystem>
#include <random>

#include "mount/fuse/kernel_channel.h"
#include "mount/process/isolated_call.h"
#include "mount/process/mount_table.h"
#include "mount/process/process_tree.h"
#include "mount/process/thread_status.h"

namespace rangefs::mount {
namespace {

/// The private directory stays cached, so that a refresh never needs the root directory's lock.
constexpr double kDirectoryTimeoutSeconds = 1e9;
/// The kernel discards a size if another reply has overtaken it.
constexpr int kMaxAttemptCount = 100;
/// A refresh that takes longer may wait for a group that is down. A write-back then costs it an
/// attempt, instead of delaying an unlock in another group.
constexpr std::chrono::seconds kMaxRefreshWait{1};
/// Without a wait for the root directory's lock, the mount answers all of that path at once.
constexpr std::chrono::milliseconds kDirectoryLookupTimeout{250};
/// Bounds the kernel's entries for one file.
constexpr int kReportNameCount = 64;
/// No OpenHandle has this address.
constexpr uint64_t kOwnFileHandle = 0;

std::string make_random_name() {
  std::random_device device;
  return fmt::format(".rangefs-{:08x}{:08x}{:08x}{:08x}", device(), device(), device(), device());
}

struct stat make_directory_status() {
  struct stat status {};
  status.st_mode = S_IFDIR | S_IXUSR;
  status.st_nlink = 1;
  status.st_uid = geteuid();
  status.st_gid = getegid();
  return status;
}

/// For a reply that the kernel discards, because this invalidation overtakes it.
struct stat make_discarded_status(const Inode& inode) {
  KernelChannel::invalidate_attributes(inode.node_id);
  return convert_attributes(
      inode, {.type = client::FileType::kRegular, .size = inode.kernel_size.get_latest()});
}

bool read_cached_status(const std::string& path, struct statx& status) {
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &status) == 0;
}

bool has_permissions(const struct statx& cached, const client::Attributes& attributes) {
  return (cached.stx_mode & ALLPERMS) == attributes.mode && cached.stx_uid == attributes.uid &&
         cached.stx_gid == attributes.gid;
}

}  // namespace

FuseKernelCache::FuseKernelCache(client::Client& client, InodeTable& inodes,
                                 LinkRemovalTable& link_removals, std::string mountpoint)
    : client_(client),
      inodes_(inodes),
      link_removals_(link_removals),
      mountpoint_(std::move(mountpoint)),
      directory_name_(make_random_name()) {
  directory_->node_id = reinterpret_cast<fuse_ino_t>(directory_.get());
  directory_->directory_id = 0;
  directory_->lookup_count = UINT64_MAX;  // No FORGET removes it.
}

void FuseKernelCache::cache_directory(const std::optional<struct stat>& root_status) {
  call_with_path(*directory_, /*sets_size=*/false, [&](const std::string& path) {
    if (root_status) {
      const std::lock_guard lock(mutex_);
      attempt_by_thread_id_[gettid()] = {.root_status = *root_status, .sets_root_status = true};
    }
    struct statx cached {};
    return read_cached_status(std::filesystem::path{path}.parent_path(), cached);
  });
}

bool FuseKernelCache::invalidate_range(NodeId node_id, off_t offset, off_t size) {
  return KernelChannel::invalidate_range(node_id, offset, size);
}

bool FuseKernelCache::refresh_size(Inode& inode, pid_t opener_id, bool* is_deferred) {
  const std::lock_guard refresh_lock(inode.refresh_mutex);
  return inode.kernel_size.refresh_sizes([&] {
    if (call_with_path(inode, /*sets_size=*/true, [&](const std::string& path) {
          return look_up_file(inode, path, is_deferred);
        })) {
      return true;
    }
    if (is_deferred != nullptr && *is_deferred) return false;
    return refresh_file_size(opener_id, inode.inode_number) ||
           refresh_through_any_process(inode.inode_number);
  });
}

bool FuseKernelCache::refresh_through_any_process(ino_t inode_number) const {
  return std::ranges::any_of(list_process_ids(), [&](pid_t process_id) {
    return std::ranges::count(list_open_files(process_id), FileIdentity{device_, inode_number}) >
               0 &&
           refresh_file_size(process_id, inode_number);
  });
}

bool FuseKernelCache::wait_for_inode_lock(const Inode& inode, const LockedAction& locked_action) {
  return call_with_path(inode, /*sets_size=*/false, [&](const std::string& path) {
    {
      const std::lock_guard lock(mutex_);
      Attempt& attempt = attempt_by_thread_id_[gettid()];
      attempt.locked_action = locked_action;
      if (inode.open_count > 0) attempt.opened_inode = &inode;
    }
    // The kernel checks no permission for the "system" namespace.
    return removexattr(path.c_str(), kBarrierName.data()) != 0 && errno == ENODATA;
  });
}

bool FuseKernelCache::write_back_pages(const Inode& inode) {
  return call_with_path(inode, /*sets_size=*/false, [&](const std::string& path) {
    {
      const std::lock_guard lock(mutex_);
      attempt_by_thread_id_[gettid()].opened_inode = &inode;
    }
    // ThreadSanitizer does not know the call that takes a deadline on the steady clock.
    std::unique_lock refresh_lock(inode.refresh_mutex,
                                  std::chrono::system_clock::now() + kMaxRefreshWait);
    // ThreadSanitizer's `open` and `close` assume that all threads share their descriptors.
    const auto descriptor = static_cast<int>(syscall(SYS_openat, AT_FDCWD, path.c_str(), O_RDONLY));
    if (refresh_lock) refresh_lock.unlock();
    if (descriptor < 0) return false;
    const int result = sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    syscall(SYS_close, descriptor);
    return result == 0;
  });
}

// These two use names of their own: the first lookup of a name blocks all others of that name.
std::optional<uint64_t> FuseKernelCache::read_cached_size(const Inode& inode) {
  struct statx cached {};
  const bool has_size = call_with_path(inode, /*sets_size=*/false, [&](const std::string& path) {
    {
      const std::lock_guard lock(mutex_);
      attempt_by_thread_id_[gettid()].opened_inode = &inode;
    }
    return read_cached_status(path + "-cached", cached);
  });
  if (has_size) return cached.stx_size;
  const auto path = find_descriptor_path({device_, inode.inode_number});
  // The descriptor can have been reused.
  if (!path || !read_cached_status(*path, cached) || cached.stx_ino != inode.inode_number ||
      makedev(cached.stx_dev_major, cached.stx_dev_minor) != device_) {
    return std::nullopt;
  }
  return cached.stx_size;
}

bool FuseKernelCache::report_size(const Inode& inode) {
  bool is_attached = false;
  const bool is_reported = call_with_path(inode, /*sets_size=*/true, [&](const std::string& path) {
    is_attached = true;
    struct statx cached {};
    return read_cached_status(fmt::format("{}-{}", path, gettid() % kReportNameCount), cached);
  });
  return is_attached ? is_reported : refresh_through_any_process(inode.inode_number);
}

bool FuseKernelCache::raise_size(NodeId node_id, uint64_t size, std::byte last_byte) {
  return KernelChannel::store_byte(node_id, static_cast<off_t>(size - 1), last_byte);
}

bool FuseKernelCache::refresh_permissions(Inode& inode) {
  return call_with_path(inode, /*sets_size=*/false, [&](const std::string& path) {
    for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
      struct statx cached {};
      if (!read_cached_status(path + "-permissions", cached)) return false;
      const client::Attributes reported = find_attempt(gettid())->reported;
      if (!has_permissions(cached, reported)) continue;
      inode.kernel_permissions.confirm_report(reported);
      return true;
    }
    return false;
  });
}

void FuseKernelCache::submit_locked_task(Scheduler& scheduler, QueueId queue_id, const Inode& inode,
                                         std::function<bool()> task,
                                         std::function<void(bool)> callback,
                                         const std::function<void()>& on_blocked) {
  const auto has_ended = std::make_shared<std::atomic<bool>>();
  watch_attempts(inode.handle, has_ended, on_blocked);
  scheduler.submit_task(queue_id, std::move(task),
                        [has_ended, callback = std::move(callback)](bool result) {
                          if (!has_ended->exchange(true)) callback(result);
                        });
}

void FuseKernelCache::watch_attempts(const client::Handle& file,
                                     const std::shared_ptr<std::atomic<bool>>& has_ended,
                                     const std::function<void()>& on_blocked) {
  client_.call_after(kDirectoryLookupTimeout, [=, this] {
    if (*has_ended) return;
    const TimePoint deadline = BootClock::now() - kDirectoryLookupTimeout;
    std::unique_lock lock(mutex_);
    const bool is_blocked = std::ranges::any_of(attempt_by_thread_id_, [&](const auto& entry) {
      const Attempt& attempt = entry.second;
      return attempt.start_time && *attempt.start_time <= deadline && attempt.handle == file;
    });
    lock.unlock();
    if (!is_blocked) return watch_attempts(file, has_ended, on_blocked);
    if (!has_ended->exchange(true)) on_blocked();
  });
}

bool FuseKernelCache::try_answer_open(fuse_req_t request) {
  if (!find_attempt(fuse_req_ctx(request)->pid)) return false;
  const fuse_file_info info{.direct_io = 1, .keep_cache = 1, .noflush = 1, .fh = kOwnFileHandle};
  fuse_reply_open(request, &info);
  return true;
}

bool FuseKernelCache::try_answer_close(fuse_req_t request, const fuse_file_info& info) {
  if (info.fh == kOwnFileHandle) fuse_reply_err(request, 0);
  return info.fh == kOwnFileHandle;
}

void FuseKernelCache::answer_removexattr(fuse_req_t request) {
  const auto attempt = find_attempt(fuse_req_ctx(request)->pid);
  if (!attempt) return static_cast<void>(fuse_reply_err(request, EOPNOTSUPP));
  const auto reply = [request] { fuse_reply_err(request, ENODATA); };
  attempt->locked_action ? attempt->locked_action(reply) : reply();
}

bool FuseKernelCache::call_with_path(const Inode& inode, bool sets_size,
                                     const std::function<bool(const std::string&)>& action) {
  struct statx cached {};
  const auto is_root = [&](const std::string& path) {
    return read_cached_status(path, cached) &&
           makedev(cached.stx_dev_major, cached.stx_dev_minor) == device_;
  };
  std::string root_path = mountpoint_;
  if (!is_root(root_path)) {
    const std::vector<std::string> paths = list_mountpoints(device_);
    const auto path = std::ranges::find_if(paths, is_root);
    if (path == paths.end()) return false;
    root_path = *path;
  }
  return call_without_descriptors([&] {
    {
      const std::lock_guard lock(mutex_);
      Attempt& attempt =
          attempt_by_thread_id_[gettid()] = {.handle = inode.handle, .sets_size = sets_size};
      attempt.root_status.st_ino = cached.stx_ino;
      attempt.root_status.st_mode = cached.stx_mode;
      attempt.root_status.st_nlink = cached.stx_nlink;
      attempt.root_status.st_uid = cached.stx_uid;
      attempt.root_status.st_gid = cached.stx_gid;
    }
    const bool result =
        action(fmt::format("{}/{}/{:x}", root_path, directory_name_, inode.node_id));
    const std::lock_guard lock(mutex_);
    attempt_by_thread_id_.erase(gettid());
    return result;
  });
}

bool FuseKernelCache::look_up_file(Inode& inode, const std::string& path, bool* is_deferred) {
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    struct statx cached {};
    // The next use of a file that is gone reports that.
    if (!read_cached_status(path, cached)) return find_attempt(gettid())->is_file_gone;
    const client::Attributes reported = find_attempt(gettid())->reported;
    if (cached.stx_size == reported.size && has_permissions(cached, reported) &&
        (cached.stx_nlink > 0 || reported.link_count == 0)) {
      inode.kernel_permissions.confirm_report(reported);
      return true;
    }
    const bool is_last = attempt_count + 1 == kMaxAttemptCount;
    if (is_deferred != nullptr &&
        (inode.kernel_size.is_resizing() || (is_last && inode.kernel_size.may_be_resizing()))) {
      *is_deferred = true;
      return false;
    }
  }
  // Each reply that overtook one of these was requested after the first of them.
  return true;
}

bool FuseKernelCache::try_answer_lookup(fuse_req_t request, fuse_ino_t parent) {
  const bool is_in_directory = parent == directory_->node_id;
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const auto attempt = find_attempt(thread_id);
  if (!attempt) {
    if (is_in_directory) fuse_reply_err(request, ENOENT);
    return is_in_directory;
  }
  if (!is_in_directory) {
    const fuse_entry_param entry{.ino = directory_->node_id,
                                 .attr = make_directory_status(),
                                 .attr_timeout = kDirectoryTimeoutSeconds,
                                 .entry_timeout = kDirectoryTimeoutSeconds};
    fuse_reply_entry(request, &entry);
    return true;
  }
  {
    const std::lock_guard lock(mutex_);
    attempt_by_thread_id_[thread_id].start_time.reset();
  }
  const client::Handle handle = attempt->handle;
  if (const Inode* inode = attempt->opened_inode) {
    fuse_entry_param entry{};
    if (inode->open_count > 0 && !inode->is_detached) {
      entry = {.ino = inodes_.add_reference({handle}).node_id,
               .attr = make_discarded_status(*inode)};
    }
    fuse_reply_entry(request, &entry);
    return true;
  }
  client_.get_attributes_async(
      handle, {}, [=, this](const client::Result<client::Attributes>& attributes) {
        {
          const std::lock_guard lock(mutex_);
          Attempt& running = attempt_by_thread_id_[thread_id];
          running.is_file_gone = !attributes;
          if (attributes) running.reported = *attributes;
        }
        if (!attributes) return static_cast<void>(fuse_reply_err(request, ENOENT));
        Inode& inode = inodes_.add_reference({handle, *attributes});
        fuse_entry_param entry{.ino = inode.node_id,
                               .attr = attempt->sets_size
                                           ? make_stat(inode, *attributes)
                                           : make_stat_with_kernel_size(inode, *attributes)};
        if (link_removals_.must_hide_link_count(inode, *attributes, thread_id))
          ++entry.attr.st_nlink;
        fuse_reply_entry(request, &entry);
      });
  return true;
}

bool FuseKernelCache::try_answer_getattr(fuse_req_t request, fuse_ino_t node_id) {
  const bool is_root = node_id == FUSE_ROOT_ID;
  const auto attempt = find_attempt(fuse_req_ctx(request)->pid);
  if (attempt && attempt->opened_inode != nullptr && attempt->opened_inode->node_id == node_id) {
    const struct stat status = make_discarded_status(*attempt->opened_inode);
    fuse_reply_attr(request, &status, 0);
    return true;
  }
  if (is_root ? !attempt : node_id != directory_->node_id) return false;
  // The root's replica group need not be reachable: the kernel discards a reply that an
  // invalidation has overtaken, and checks the search permission against its own copy.
  if (is_root && !attempt->sets_root_status) KernelChannel::invalidate_attributes(node_id);
  const struct stat status = is_root ? attempt->root_status : make_directory_status();
  fuse_reply_attr(request, &status, 0);
  return true;
}

std::optional<FuseKernelCache::Attempt> FuseKernelCache::find_attempt(pid_t thread_id) {
  const std::lock_guard lock(mutex_);
  const auto entry = attempt_by_thread_id_.find(thread_id);
  return entry == attempt_by_thread_id_.end() ? std::nullopt : std::optional{entry->second};
}

}  // namespace rangefs::mount

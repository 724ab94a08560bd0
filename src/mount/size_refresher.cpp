#include "mount/size_refresher.h"

#include <fmt/core.h>

#include <filesystem>
#include <random>

#include "mount/kernel_channel.h"
#include "mount/thread_status.h"

namespace rangefs::mount {
namespace {

/// The private directory stays cached, so that a refresh never needs the root directory's lock.
constexpr double kDirectoryTimeoutSeconds = 1e9;
/// The kernel discards a size if another reply has overtaken it.
constexpr int kMaxAttemptCount = 100;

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

}  // namespace

SizeRefresher::SizeRefresher(client::Client& client, InodeTable& inodes,
                             const std::string& mountpoint)
    : client_(client),
      inodes_(inodes),
      mountpoint_(std::filesystem::weakly_canonical(mountpoint)),
      directory_path_(mountpoint_ + "/" + make_random_name()) {
  directory_->node_id = reinterpret_cast<fuse_ino_t>(directory_.get());
  directory_->directory_id = 0;
  directory_->lookup_count = UINT64_MAX;  // No FORGET removes it.
}

bool SizeRefresher::refresh_size(Inode& inode, pid_t opener_id) {
  return inode.kernel_size.refresh_bounds([&] {
    thread_id_ = gettid();
    const bool is_refreshed = look_up_file(inode);
    thread_id_ = 0;
    return is_refreshed || refresh_file_size(opener_id, inode.inode_number);
  });
}

bool SizeRefresher::look_up_file(const Inode& inode) {
  struct statx cached {};
  const auto read_cached_status = [&](const std::string& path) {
    return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_BASIC_STATS, &cached) == 0;
  };
  if (!read_cached_status(mountpoint_)) return false;
  {
    const std::lock_guard lock(mutex_);
    attempt_ = {inode.handle};
    attempt_.root_status.st_ino = cached.stx_ino;
    attempt_.root_status.st_mode = cached.stx_mode;
    attempt_.root_status.st_nlink = cached.stx_nlink;
    attempt_.root_status.st_uid = cached.stx_uid;
    attempt_.root_status.st_gid = cached.stx_gid;
  }
  const std::string path = fmt::format("{}/{:x}", directory_path_, inode.node_id);
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    // The next use of a file that is gone reports that.
    if (!read_cached_status(path)) return get_attempt().is_file_gone;
    if (cached.stx_size == get_attempt().reported_size) return true;
  }
  // Each reply that overtook one of these was requested after the first of them.
  return true;
}

bool SizeRefresher::try_answer_lookup(fuse_req_t request, fuse_ino_t parent) {
  const bool is_in_directory = parent == directory_->node_id;
  if (!is_own_request(request)) {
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
  const client::Handle handle = get_attempt().handle;
  client_.get_attributes_async(
      handle, {}, [=, this](const client::Result<client::Attributes>& attributes) {
        {
          const std::lock_guard lock(mutex_);
          attempt_.is_file_gone = !attributes;
          if (attributes) attempt_.reported_size = attributes->size;
        }
        if (!attributes) return static_cast<void>(fuse_reply_err(request, ENOENT));
        Inode& inode = inodes_.add_reference({handle, *attributes});
        const fuse_entry_param entry{.ino = inode.node_id, .attr = make_stat(inode, *attributes)};
        fuse_reply_entry(request, &entry);
      });
  return true;
}

bool SizeRefresher::try_answer_getattr(fuse_req_t request, fuse_ino_t node_id) {
  const bool is_root = node_id == FUSE_ROOT_ID;
  if (is_root ? !is_own_request(request) : node_id != directory_->node_id) return false;
  // The root's replica group need not be reachable: the kernel discards a reply that an
  // invalidation has overtaken, and checks the search permission against its own copy.
  if (is_root) KernelChannel::invalidate_attributes(node_id);
  const struct stat status = is_root ? get_attempt().root_status : make_directory_status();
  fuse_reply_attr(request, &status, 0);
  return true;
}

bool SizeRefresher::is_own_request(fuse_req_t request) const {
  const pid_t thread_id = thread_id_;
  return thread_id != 0 && fuse_req_ctx(request)->pid == thread_id;
}

SizeRefresher::Attempt SizeRefresher::get_attempt() {
  const std::lock_guard lock(mutex_);
  return attempt_;
}

}  // namespace rangefs::mount

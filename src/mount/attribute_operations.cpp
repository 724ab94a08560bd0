// The FileSystem handlers that change attributes.

#include <spdlog/spdlog.h>

#include "mount/file_system.h"

namespace rangefs::mount {
namespace {

/// The changes that have the same result when they are repeated, and whose effect can be seen.
constexpr int kRepeatableMask = FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID |
                                FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME;

client::AttributeChanges make_changes(const struct stat& values, int mask) {
  constexpr timespec kServerTime{.tv_nsec = UTIME_NOW};
  client::AttributeChanges changes;
  if (mask & FUSE_SET_ATTR_SIZE) changes.size = values.st_size;
  if (mask & FUSE_SET_ATTR_MODE) changes.mode = values.st_mode & ALLPERMS;
  if (mask & FUSE_SET_ATTR_UID) changes.uid = values.st_uid;
  if (mask & FUSE_SET_ATTR_GID) changes.gid = values.st_gid;
  if (mask & FUSE_SET_ATTR_ATIME) changes.access_time = values.st_atim;
  if (mask & FUSE_SET_ATTR_MTIME) changes.modify_time = values.st_mtim;
  if (mask & FUSE_SET_ATTR_ATIME_NOW) changes.access_time = kServerTime;
  if (mask & FUSE_SET_ATTR_MTIME_NOW) changes.modify_time = kServerTime;
  return changes;
}

bool may_depend_on_groups(const client::AttributeChanges& changes, int mask,
                          const fuse_file_info* info) {
  if (changes.size) return info == nullptr;
  return changes.gid || (changes.mode.value_or(0) & S_ISGID) != 0 ||
         (mask & (FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW)) != 0;
}

bool is_applied(const client::AttributeChanges& changes, const client::Attributes& attributes) {
  const auto has_time = [](const std::optional<timespec>& expected, const timespec& time) {
    return !expected || (expected->tv_sec == time.tv_sec && expected->tv_nsec == time.tv_nsec);
  };
  return changes.mode.value_or(attributes.mode) == attributes.mode &&
         changes.uid.value_or(attributes.uid) == attributes.uid &&
         changes.gid.value_or(attributes.gid) == attributes.gid &&
         has_time(changes.access_time, attributes.access_time) &&
         has_time(changes.modify_time, attributes.modify_time);
}

void reply_changed_attributes(fuse_req_t request, Inode& inode,
                              const client::Attributes& attributes) {
  const struct stat status = make_stat_with_kernel_size(inode, attributes);
  inode.kernel_size.record_forced_size(status.st_size);
  fuse_reply_attr(request, &status, 0);
}

}  // namespace

void FileSystem::record_locked_request(Inode& inode, const client::File& file,
                                       uint64_t gap_end_offset) {
  // Zeros in the gap are wrong only if another client has written there.
  const bool may_zero_data = inode.is_mapped && !file.is_delegated();
  inode.kernel_size.record_locked_request(may_zero_data ? gap_end_offset : 0);
  if (inode.kernel_size.has_unfinished_call()) revalidator_.start_refresh(inode);
}

void FileSystem::remove_extended_attribute(fuse_req_t request, fuse_ino_t node_id,
                                           const char* /*name*/) {
  Inode& inode = inodes_.get_inode(node_id);
  inode.kernel_size.record_locked_request();
  end_split_append(inode.split_append.finish_wait(),
                   [request, error_number = size_refresher_.get_removexattr_error(request)] {
                     fuse_reply_err(request, error_number);
                   });
}

void FileSystem::set_attributes(fuse_req_t request, fuse_ino_t node_id, struct stat* values,
                                int mask, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const client::AttributeChanges changes = make_changes(*values, mask);
  const client::Caller caller = may_depend_on_groups(changes, mask, info)
                                    ? credentials_.read_credentials(request)
                                    : credentials_.get_credentials(request);
  record_locked_request(inode, inode.writable_files.get_any_file(), changes.size.value_or(0));
  // A repeated change of the owner would clear the set-ID bits again.
  if ((mask & ~kRepeatableMask) == 0 && (changes.mode.value_or(0) & (S_ISUID | S_ISGID)) == 0 &&
      inode.writable_files.get_any_file().is_delegated() &&
      inode.pending_attributes.try_begin_change(mask)) {
    return set_attributes_unstable(request, inode, changes, mask, caller);
  }
  const auto callback = [=, this, &inode](client::Result<client::Attributes> result) {
    const auto attributes = substitute_if_removed(inode, std::move(result), changes);
    record_change(inode);
    if (!attributes) return reply_error(request, attributes.error());
    if (changes.size) record_truncation(inode, *changes.size);
    reply_changed_attributes(request, inode, *attributes);
  };
  // ftruncate. The server itself updates the times and clears the set-ID bits.
  const std::optional<client::File> file =
      info != nullptr && changes.size ? std::optional{files_.get_handle(info).file} : std::nullopt;
  inode.pending_attributes.call_when_stable(PendingAttributes::kAll, [=, this, &inode] {
    if (file) return file->set_size_async(*changes.size, callback);
    if (fence_.has_stale_request(fuse_req_ctx(request)->pid)) {
      return static_cast<void>(fuse_reply_err(request, EIO));
    }
    client_.set_attributes_async(inode.handle, changes, caller, callback);
  });
}

// The server applies a change at once, and delays only its reply until the change is stable. So a
// GETATTR behind it shows earlier that all clients see the change.
void FileSystem::set_attributes_unstable(fuse_req_t request, Inode& inode,
                                         const client::AttributeChanges& changes, int mask,
                                         const client::Caller& caller) {
  const auto file = inode.shared_from_this();
  const auto reply_once = [=, this, has_replied = std::make_shared<std::atomic<bool>>()](
                              const client::Result<client::Attributes>& attributes) {
    if (has_replied->exchange(true)) return false;
    attributes ? reply_changed_attributes(request, *file, *attributes)
               : reply_error(request, attributes.error());
    return true;
  };
  client_.set_attributes_async(
      file->handle, changes, caller, [=](const client::Result<client::Attributes>& attributes) {
        file->pending_attributes.finish_change(mask);
        if (reply_once(attributes) || attributes || client::get_errno(attributes.error()) == ESTALE)
          return;
        spdlog::warn("an acknowledged change of inode {} failed: {}", file->inode_number,
                     client::format_error(attributes.error()));
      });
  client_.get_attributes_async(file->handle, caller,
                               [=](const client::Result<client::Attributes>& attributes) {
                                 if (attributes && is_applied(changes, *attributes))
                                   reply_once(attributes);
                               });
}

}  // namespace rangefs::mount

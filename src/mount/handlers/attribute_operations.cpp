// The FileSystem handlers that change attributes.

#include "mount/handlers/file_system.h"

namespace rangefs::mount {
namespace {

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

void record_truncation(Revalidator& revalidator, Inode& inode, uint64_t size) {
  inode.kernel_size.record_truncation(size);
  inode.wal_index_memory.truncate_bytes(size);
  if (inode.is_mapped) inode.mapped_file->clear_failures(size);
  // Another client can have extended the file since.
  if (!inode.writable_files.get_any_file().is_delegated()) revalidator.mark_size_stale(inode);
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

void FileSystem::handle_inode_lock_barrier(fuse_req_t request, fuse_ino_t node_id,
                                           const char* /*name*/) {
  Inode& inode = inodes_.get_inode(node_id);
  inode.kernel_size.record_locked_request();
  inode.kernel_size.record_absence_of_writes();
  inode.kernel_size.set_resizing(false);  // A truncation that a fatal signal ended has left it set.
  end_split_append(inode.split_append.finish_wait(),
                   [this, request] { size_refresher_.answer_removexattr(request); });
}

void FileSystem::set_attributes(fuse_req_t request, fuse_ino_t node_id, struct stat* values,
                                int mask, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  client::AttributeChanges changes = make_changes(*values, mask);
  const client::Caller caller = may_depend_on_groups(changes, mask, info)
                                    ? credentials_.read_credentials(request)
                                    : credentials_.get_credentials(request);
  inode.kernel_size.record_absence_of_writes();
  record_locked_request(inode, inode.writable_files.get_any_file(), changes.size.value_or(0));
  inode.kernel_size.set_resizing(changes.size.has_value());
  const auto callback = [=, this, &inode](client::Result<client::Attributes> result) {
    inode.kernel_size.set_resizing(false);
    const auto attributes = substitute_if_removed(inode, std::move(result), changes);
    record_change(inode);
    if (!attributes) return reply_error(request, attributes.error());
    if (changes.size) record_truncation(revalidator_, inode, *changes.size);
    reply_changed_attributes(request, inode, *attributes);
  };
  // ftruncate. The server itself updates the times and clears the set-ID bits.
  const std::optional<client::File> file =
      info != nullptr && changes.size ? std::optional{files_.get_handle(info).file} : std::nullopt;
  if (file) return file->set_size_async(*changes.size, callback);
  if (fence_.has_stale_request(fuse_req_ctx(request)->pid)) {
    inode.kernel_size.set_resizing(false);
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  const auto start = [&](std::function<bool()> may_send,
                         client::Callback<client::Attributes> finish) {
    changes.may_send = std::move(may_send);
    client_.set_attributes_async(inode.handle, changes, caller, std::move(finish));
  };
  interrupts_.send_change<client::Attributes>(request, inode.handle.group_index, start, callback);
}

}  // namespace rangefs::mount

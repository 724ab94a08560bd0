// The FileSystem handlers that open, read and close regular files.

#include <spdlog/spdlog.h>

#include "mount/file_system.h"
#include "mount/kernel_channel.h"

namespace rangefs::mount {
namespace {

client::Access get_access(int flags) {
  if ((flags & O_ACCMODE) == O_WRONLY) return client::Access::kWrite;
  const bool is_read_only = (flags & (O_ACCMODE | O_TRUNC)) == O_RDONLY;
  return is_read_only ? client::Access::kRead : client::Access::kReadWrite;
}

client::OpenOptions make_open_options(int flags, client::Credentials credentials) {
  return {.access = get_access(flags),
          .truncate = (flags & O_TRUNC) != 0,
          .caller = std::move(credentials)};
}

/// A commit failure after the last close has no caller left to receive it.
void log_close_failure(const client::Result<void>& result) {
  if (result || result.error().code != client::ErrorCode::kFileSystem) return;
  spdlog::warn("closing a file failed: {}", client::format_error(result.error()));
}

}  // namespace

void FileSystem::record_truncation(Inode& inode, uint64_t size) {
  inode.kernel_size.record_truncation(size);
  if (inode.is_mapped) inode.mapped_file->clear_failures(size);
}

client::Callback<client::File> FileSystem::make_open_callback(InterruptMonitor::Ticket ticket,
                                                              int flags, fuse_ino_t node_id,
                                                              std::string name) {
  const bool is_create = !name.empty();
  const pid_t process_id = credentials_.get_process_id(ticket.request);
  const uint64_t open_token = revalidator_.begin_open();
  return [=, this, name = std::move(name)](client::Result<client::File> file) {
    interrupts_.finish_request(ticket);
    if (is_create) record_change(node_id);
    if (!file) return (is_create ? reply_entry_error : reply_error)(ticket.request, file.error());
    fuse_file_info info{};
    OpenHandle& handle = files_.create_handle(info);
    handle.file = std::move(*file);
    handle.access = get_access(flags);
    handle.process_id = process_id;
    const auto entry = is_create ? make_entry(node_id, name, handle.file.get_node())
                                 : fuse_entry_param{.ino = node_id};
    Inode& inode = inodes_.get_inode(entry.ino);
    if (flags & O_TRUNC) record_truncation(inode, 0);
    if (inode.open_count++ == 0) inode.kernel_size.record_first_open();
    inodes_.revoke_attribute_timeout(inode);
    revalidator_.add_handle(handle, inode, handle.file.get_node().attributes.size, open_token);
    if (handle.access != client::Access::kRead) inode.writable_files.add_file(handle.file);
    if (handle.access == client::Access::kReadWrite) inode.read_write_files.add_file(handle.file);
    KernelChannel::reply_open(ticket.request, info.fh, is_create ? &entry : nullptr);
  };
}

void FileSystem::open_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const client::Handle handle = get_handle(node_id);
  const auto options = make_open_options(info->flags, credentials_.get_credentials(request));
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kCancelOnKill);
  interrupts_.set_request_id(
      ticket,
      client_.open_handle_async(handle, options, make_open_callback(ticket, info->flags, node_id)));
}

void FileSystem::create_file(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                             fuse_file_info* info) {
  const client::Handle directory = get_handle(parent);
  directory_cache_.record_new_name(inodes_.get_inode(parent), name);
  auto options = make_open_options(info->flags, credentials_.get_credentials(request));
  options.creation =
      info->flags & O_EXCL ? client::Creation::kCreateNew : client::Creation::kCreateIfMissing;
  options.mode = mode & ALLPERMS;
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kCancelOnKill);
  interrupts_.set_request_id(
      ticket, client_.open_at_async(directory, name, options,
                                    make_open_callback(ticket, info->flags, parent, name)));
}

void FileSystem::read_file(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                           fuse_file_info* info) {
  // Only a direct read names its caller's lock owner.
  if (info->lock_owner == 0) return read_pages(request, node_id, size, offset, info);
  // The copy outlives the call; the handle can be released as soon as the reply is sent.
  const client::File file = files_.get_handle(info).file;
  const auto buffer = std::make_shared_for_overwrite<char[]>(size);
  file.read_async(offset, std::as_writable_bytes(std::span{buffer.get(), size}),
                  make_query_callback<size_t>(request, [request, buffer](size_t read_size) {
                    fuse_reply_buf(request, buffer.get(), read_size);
                  }));
}

void FileSystem::sync_file(fuse_req_t request, fuse_ino_t node_id, int /*is_data_only*/,
                           fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const auto reply = std::make_shared<CompletionGroup>(
      [request](int error_number) { fuse_reply_err(request, error_number); });
  inode.pending_attributes.call_when_stable(PendingAttributes::kAll, [reply] {});
  const auto commit = [reply, file = files_.get_handle(info).file](int error_number) {
    reply->record_error(error_number);
    file.commit_async([reply](const client::Result<void>& result) {
      if (!result) reply->record_error(client::get_errno(result.error()));
    });
  };
  resend_failed_changes(inode, std::make_shared<CompletionGroup>(commit));
}

void FileSystem::release_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const auto handle = files_.remove_handle(info);
  Inode& inode = inodes_.get_inode(node_id);
  revalidator_.remove_handle(*handle, inode);
  inode.writable_files.remove_file(handle->file);
  inode.read_write_files.remove_file(handle->file);
  if (--inode.open_count == 0) {
    wal_indexes_.remove_file(inode);
    ++inode.watch_generation;
    // A mapping keeps its file open, and the next open drops the cached pages.
    if (inode.is_mapped) {
      inodes_.set_mapped(inode, false);
      if (!inode.mapped_file->list_failed_changes().empty()) {
        spdlog::error("discarding the stores into inode {} that the server refused",
                      inode.inode_number);
      }
      inode.mapped_file->clear_failures();
      inode.mapped_file->finish_invalidation(inode.mapped_file->begin_invalidation());
    }
  }
  release_description_locks(inode, *handle);
  if (handle->flock_file) handle->flock_file->close_async(log_close_failure);
  handle->file.close_async(log_close_failure);
  fuse_reply_err(request, 0);
}

}  // namespace rangefs::mount

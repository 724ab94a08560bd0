// The FileSystem handlers that open, read, write and close regular files.

#include <spdlog/spdlog.h>
#include <sys/uio.h>

#include "mount/file_system.h"
#include "mount/kernel_channel.h"
#include "mount/thread_status.h"

namespace rangefs::mount {
namespace {

/// RWF_NOAPPEND of Linux 6.9.
constexpr int kNoAppendFlag = 0x20;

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

/// A WRITE request has the flags of the descriptor, but not those of pwritev2. For an append, its
/// `offset` is the last size that the kernel saw.
bool is_append(fuse_req_t request, const Inode& inode, uint64_t offset, int open_flags) {
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  if (open_flags & O_APPEND) {
    return inode.kernel_size.is_exactly(offset) ||
           (read_write_flags(thread_id) & kNoAppendFlag) == 0;
  }
  return inode.kernel_size.may_be_append_offset(offset) &&
         (read_write_flags(thread_id) & RWF_APPEND) != 0;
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
    if (const uint64_t serial = handle.file.get_delegation_serial();
        handle.file.is_delegated() &&
        inode.kernel_size.is_exactly(handle.file.get_node().attributes.size) &&
        inodes_.list_mapped_inodes().empty() &&
        unlocked_files_.list_shared_inodes(process_id).empty()) {
      handle.validated_serial = serial;
    }
    unlocked_files_.add_handle(handle, inode);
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

void FileSystem::append_data(Inode& inode, const client::File& file,
                             std::span<const std::byte> data, client::Stability stability,
                             const client::Callback<uint64_t>& callback) {
  const auto write_at_end = [=](const client::Result<client::Attributes>& attributes) {
    if (!attributes) return callback(tl::make_unexpected(attributes.error()));
    file.write_async(attributes->size, data, stability,
                     [callback, offset = attributes->size](const client::Result<void>& result) {
                       callback(result.map([&] { return offset; }));
                     });
  };
  file.append_async(data, stability, [=, this, &inode](const client::Result<uint64_t>& offset) {
    if (offset || client::get_errno(offset.error()) != EOPNOTSUPP) return callback(offset);
    // Another kind of server. The kernel serializes the appends of this mount.
    client_.get_attributes_async(inode.handle, {}, write_at_end);
  });
}

void FileSystem::write_file(fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size,
                            off_t offset, fuse_file_info* info) {
  if (info->writepage) return write_pages(request, node_id, {data, size}, offset, info);
  const client::File file = files_.get_handle(info).file;
  Inode& inode = inodes_.get_inode(node_id);
  const auto stability =
      info->flags & O_DSYNC ? client::Stability::kStable : client::Stability::kUnstable;
  // The next request overwrites `data`.
  const auto bytes = std::as_bytes(std::span{data, size});
  const auto copy = std::make_shared<std::vector<std::byte>>(bytes.begin(), bytes.end());
  const auto finish = [=, this, &inode](const client::Result<uint64_t>& written_offset) {
    if (!written_offset) return reply_error(request, written_offset.error());
    inode.kernel_size.record_write(offset + size);
    drop_changed_pages(inode, {*written_offset, copy->size()},
                       [request, size] { fuse_reply_write(request, size); });
  };
  const bool is_at_end = is_append(request, inode, offset, info->flags);
  inode.pending_attributes.call_when_stable(FUSE_SET_ATTR_MTIME, [=, this, &inode] {
    if (is_at_end) return append_data(inode, file, *copy, stability, finish);
    file.write_async(offset, *copy, stability,
                     [finish, offset](const client::Result<void>& result) {
                       finish(result.map([&] { return static_cast<uint64_t>(offset); }));
                     });
  });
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
  unlocked_files_.remove_handle(*handle);
  inode.writable_files.remove_file(handle->file);
  inode.read_write_files.remove_file(handle->file);
  if (--inode.open_count == 0) {
    wal_indexes_.remove_file(inode);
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

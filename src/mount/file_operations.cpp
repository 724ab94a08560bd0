// The FileSystem handlers that open, read, write and close regular files.

#include <spdlog/spdlog.h>

#include "mount/file_system.h"
#include "mount/kernel_channel.h"

namespace rangefs::mount {
namespace {

/// __FMODE_EXEC: the open is for execve.
constexpr int kExecuteFlag = 0x20;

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

client::Callback<client::File> FileSystem::make_open_callback(InterruptMonitor::Ticket ticket,
                                                              int flags, fuse_ino_t node_id,
                                                              std::string name) {
  return [=, this, name = std::move(name)](client::Result<client::File> file) {
    const bool is_create = !name.empty();
    interrupts_.finish_request(ticket);
    if (is_create || (flags & O_TRUNC)) listings_.invalidate_entries();
    if (!file) return reply_error(ticket.request, file.error());
    fuse_file_info info{};
    OpenHandle& handle = files_.create_handle(info);
    handle.file = std::move(*file);
    handle.access = get_access(flags);
    const auto entry =
        is_create ? make_entry(node_id, handle.file.get_node()) : fuse_entry_param{.ino = node_id};
    record_name(entry.ino, name);
    Inode& inode = inodes_.get_inode(entry.ino);
    ++inode.open_count;
    if (handle.access == client::Access::kReadWrite) inode.read_write_files.add_file(handle.file);
    KernelChannel::reply_open(ticket.request, info.fh, is_create ? &entry : nullptr);
  };
}

void FileSystem::open_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const client::Handle handle = get_handle(node_id);
  const auto options = make_open_options(info->flags, credentials_.get_credentials(request));
  if (info->flags & kExecuteFlag) {
    loop_.release_leadership();
    const auto permission = client_.check_access(handle, X_OK, options.caller);
    if (!permission) return reply_error(request, permission.error());
  }
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kCancelOnKill);
  interrupts_.set_request_id(
      ticket,
      client_.open_handle_async(handle, options, make_open_callback(ticket, info->flags, node_id)));
}

void FileSystem::create_file(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                             fuse_file_info* info) {
  const client::Handle directory = get_handle(parent);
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

void FileSystem::write_file(fuse_req_t request, fuse_ino_t node_id, const char* data, size_t size,
                            off_t offset, fuse_file_info* info) {
  if (info->writepage) return write_pages(request, node_id, {data, size}, offset, info);
  const client::File file = files_.get_handle(info).file;
  const auto bytes = std::as_bytes(std::span{data, size});
  const auto stability =
      info->flags & O_DSYNC ? client::Stability::kStable : client::Stability::kUnstable;
  if (info->flags & O_APPEND) {
    // The kernel derived `offset` from the last size it saw, which another client may have changed.
    return run_modification(
        request,
        [&](const client::Caller& /*caller*/) {
          return file.get_attributes().and_then([&](const client::Attributes& attributes) {
            offset = static_cast<off_t>(attributes.size);
            return file.write(offset, bytes, stability);
          });
        },
        [&] { reply_written(request, node_id, offset, size); });
  }
  // The next request overwrites `data`.
  const auto copy = std::make_shared<std::vector<std::byte>>(bytes.begin(), bytes.end());
  file.write_async(offset, *copy, stability, [=, this](const client::Result<void>& result) {
    listings_.invalidate_entries();
    reply_result(request, result, [&] { reply_written(request, node_id, offset, copy->size()); });
  });
}

void FileSystem::sync_file(fuse_req_t request, fuse_ino_t /*node_id*/, int /*is_data_only*/,
                           fuse_file_info* info) {
  const client::File file = files_.get_handle(info).file;
  file.commit_async(make_status_callback(request));
}

void FileSystem::release_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  const auto handle = files_.remove_handle(info);
  Inode& inode = inodes_.get_inode(node_id);
  inode.read_write_files.remove_file(handle->file);
  // A mapping keeps its file open, and the next open drops the cached pages.
  if (--inode.open_count == 0 && inode.is_mapped.exchange(false)) {
    inode.mapped_file->finish_invalidation(inode.mapped_file->begin_invalidation());
  }
  release_description_locks(inode, *handle);
  if (handle->flock_file) handle->flock_file->close_async(log_close_failure);
  handle->file.close_async(log_close_failure);
  fuse_reply_err(request, 0);
}

}  // namespace rangefs::mount

// The FileSystem handlers that read, sync and close regular files.

#include <spdlog/spdlog.h>

#include "mount/handlers/file_system.h"

namespace rangefs::mount {
namespace {

constexpr size_t kMaxReaderCount = 4096;

/// A commit failure after the last close has no caller left to receive it.
void log_close_failure(const client::Result<void>& result) {
  if (result || result.error().code != client::ErrorCode::kFileSystem) return;
  spdlog::warn("closing a file failed: {}", client::format_error(result.error()));
}

}  // namespace

std::shared_ptr<CompletionGroup> FileSystem::make_commit_reply(fuse_req_t request,
                                                               const client::File& file) {
  const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKillInOutage,
                                                file.get_node().handle.group_index);
  return std::make_shared<CompletionGroup>([this, ticket](int error_number) {
    if (interrupts_.finish_request(ticket)) fuse_reply_err(ticket.request, error_number);
  });
}

// The kernel has pinned the buffer's pages and made them dirty. If they belong to a mapping and
// have been dropped since, which takes a write-back, the reply fills pages that no longer belong to
// it.
void FileSystem::reply_read(fuse_req_t request, const Inode& inode, uint64_t offset,
                            const std::shared_ptr<char[]>& data, size_t size) {
  std::vector<ino_t> mapped_numbers;
  for (const auto& mapped : inodes_.list_mapped_inodes()) {
    if (!mapped->read_write_files.is_empty()) mapped_numbers.push_back(mapped->inode_number);
  }
  const auto reply = [&] { fuse_reply_buf(request, data.get(), size); };
  if (mapped_numbers.empty()) return reply();
  if (readers_since_write_back_.size() >= kMaxReaderCount) readers_since_write_back_.clear();
  const OpenPredictor::Thread thread = get_thread(request);
  if (!readers_since_write_back_.insert(thread.thread_id).second) {
    return ReplyWriter::call_without_queue(reply);  // It must precede the next write-back.
  }
  invalidator_.run_task(
      PageInvalidator::get_memory_queue_id(thread.process_id),
      [=, inode_number = inode.inode_number] {
        return fill_mapped_buffers(thread.thread_id, inode_number, offset, {data.get(), size},
                                   mapped_numbers);
      },
      [=](bool is_filled) {
        is_filled ? fuse_reply_buf(request, data.get(), size) : fuse_reply_err(request, EIO);
      });
}

void FileSystem::read_file(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                           fuse_file_info* info) {
  // Only a direct read names its caller's lock owner.
  if (info->lock_owner == 0) return read_pages(request, node_id, size, offset, info);
  // The copy outlives the call; the handle can be released as soon as the reply is sent.
  const client::File file = files_.get_handle(info).file;
  const auto buffer = std::make_shared_for_overwrite<char[]>(size);
  // The kernel has written back the range, and does not know of the stores that the server refused.
  std::vector<MappedFile::Change> failed_changes;
  if (const Inode& inode = inodes_.get_inode(node_id); inode.is_mapped) {
    failed_changes = inode.mapped_file->list_failed_changes(offset, offset + size);
  }
  file.read_async(offset, std::as_writable_bytes(std::span{buffer.get(), size}),
                  make_query_callback<size_t>(request, [=, this](size_t read_size) {
                    for (const MappedFile::Change& change : failed_changes) {
                      std::ranges::copy(change.bytes, buffer.get() + (change.offset - offset));
                    }
                    reply_read(request, inodes_.get_inode(node_id), offset, buffer, read_size);
                  }));
}

void FileSystem::sync_file(fuse_req_t request, fuse_ino_t node_id, int /*is_data_only*/,
                           fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const auto commit = [this, request, file = files_.get_handle(info).file](int error_number) {
    const auto reply = make_commit_reply(request, file);
    reply->record_error(error_number);
    file.commit_async([reply](const client::Result<void>& result) {
      if (!result) reply->record_error(client::get_errno(result.error()));
    });
  };
  resend_own_changes(make_write_back_call(request, inode, files_.get_handle(info)), inode, commit);
}

void FileSystem::release_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const OpenHandle& handle = files_.get_handle(info);
  if (!allows_shared_mappings_ || !has_exclusive_lock(inode, handle) ||
      inodes_.list_mapped_inodes().empty()) {
    close_description(inode, info);
    return static_cast<void>(fuse_reply_err(request, 0));
  }
  // No FLUSH precedes this request if a mapping was the description's last use. After a failure,
  // `close_description` discards the stores, and their processes are told.
  inode.pending_releases.begin_release();
  const WriteBackCall call{.thread = {getpid(), getpid()},
                           .mappable_time = TimePoint::max(),
                           .has_exclusive_lock = true,
                           .has_mappings = false};
  write_back_pages(call, inode,
                   [=, this, file = inode.shared_from_this(), info = *info](int /*error_number*/) {
                     client_.call_after({}, [=, this] {
                       close_description(*file, &info);
                       fuse_reply_err(request, 0);
                       file->pending_releases.end_release();
                     });
                   });
}

void FileSystem::close_description(Inode& inode, const fuse_file_info* info) {
  const auto handle = files_.remove_handle(info);
  revalidator_.remove_handle(*handle, inode);
  inode.writable_files.remove_file(handle->file);
  inode.read_write_files.remove_file(handle->file);
  end_split_append(inode.split_append.take_progress_of(info->fh), [] {});
  discard_notices_.remove_description(info->fh);
  if (inode.is_mapped && inode.read_write_files.is_empty() && inode.mapped_file->has_failures()) {
    for (const uint64_t file_handle : revalidator_.list_exclusive_lock_handles())
      discard_notices_.add_description(file_handle);
    inode.mapped_file->discard_failures();
    spdlog::error("discarding the stores into inode {} that the server refused",
                  inode.inode_number);
    invalidator_.drop_pages(inode, nullptr);
  }
  if (--inode.open_count == 0) {
    wal_indexes_.remove_file(inode);
    ++inode.watch_generation;
    if (inode.mapped_file) {
      inode.mapped_file->reader.reset();
      inode.mapped_file->reopened_file.reset();
    }
    // A mapping keeps its file open, and the next open drops the cached pages.
    if (inode.is_mapped) {
      inodes_.set_mapped(inode, false);
      inode.mapped_file->finish_invalidation(inode.mapped_file->begin_invalidation());
    }
  }
  release_description_locks(inode, *handle);
  description_locks_->remove_description(info->fh);
  if (handle->flock_file) handle->flock_file->close_async(log_close_failure);
  handle->file.close_async(log_close_failure);
}

}  // namespace rangefs::mount



#include "mount/handlers/data_handler.h"

namespace rangefs::mount {
namespace {

/// Overwrites the data from `offset` to `end_offset` with zeros, and leaves the holes.
void write_zeros(const client::File& file, uint64_t offset, uint64_t end_offset,
                 const client::Callback<void>& callback) {
  static std::array<std::byte, size_t{1} << 20> zeros{};
  if (offset >= end_offset) return callback({});
  const auto finish = [callback](const client::Error& error) {
    callback(client::get_errno(error) == ENXIO ? client::Result<void>{}
                                               : tl::make_unexpected(error));
  };
  file.find_data_async(offset, [=](const client::Result<uint64_t>& data_offset) {
    if (!data_offset) return finish(data_offset.error());
    if (*data_offset >= end_offset) return callback({});
    file.find_hole_async(*data_offset, [=](const client::Result<uint64_t>& hole_offset) {
      if (!hole_offset) return finish(hole_offset.error());
      const size_t size = std::min(zeros.size(), std::min(*hole_offset, end_offset) - *data_offset);
      file.write_async(*data_offset, std::span{zeros}.first(size), kWriteStability,
                       [=](const client::Result<void>& result) {
                         result ? write_zeros(file, *data_offset + size, end_offset, callback)
                                : callback(result);
                       });
    });
  });
}

}  // namespace

void DataHandler::read_file(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                            fuse_file_info* info) {
  // Only a direct read names its caller's lock owner.
  if (info->lock_owner == 0)
    return page_read_handler_.read_pages(request, node_id, size, offset, info);
  // The copy outlives the call; the handle can be released as soon as the reply is sent.
  const client::File file = files_.get_handle(info).file;
  const auto buffer = std::make_shared_for_overwrite<char[]>(size);
  // The kernel has written back the range, and does not know of the stores that the server refused.
  std::vector<MappedFile::Change> failed_changes;
  if (const Inode& inode = inodes_.get_inode(node_id); inode.is_mapped) {
    failed_changes = inode.mapped_file->list_failed_changes(offset, offset + size);
  }
  file.read_async(offset, std::as_writable_bytes(std::span{buffer.get(), size}),
                  interrupts_.make_query_callback<size_t>(request, [=, this](size_t read_size) {
                    for (const MappedFile::Change& change : failed_changes) {
                      std::ranges::copy(change.bytes, buffer.get() + (change.offset - offset));
                    }
                    mapping_handler_.reply_read(request, inodes_.get_inode(node_id), offset, buffer,
                                                read_size);
                  }));
}

void DataHandler::sync_file(fuse_req_t request, fuse_ino_t node_id, int /*is_data_only*/,
                            fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  const auto commit = [this, request, file = files_.get_handle(info).file](int error_number) {
    const auto reply = interrupts_.make_commit_reply(request, file);
    reply->record_error(error_number);
    file.commit_async([reply](const client::Result<void>& result) {
      if (!result) reply->record_error(client::get_errno(result.error()));
    });
  };
  write_back_handler_.resend_own_changes(
      write_back_handler_.make_write_back_call(request, inode, files_.get_handle(info)), inode,
      commit);
}

void DataHandler::allocate_range(fuse_req_t request, fuse_ino_t node_id, int mode, off_t offset,
                                 off_t length, fuse_file_info* info) {
  const bool extends_file = (mode & FALLOC_FL_KEEP_SIZE) == 0;
  const bool zeroes_range = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  // NFS cannot reserve space past the end of a file.
  if (!extends_file && !zeroes_range) return static_cast<void>(fuse_reply_err(request, EOPNOTSUPP));
  Inode& inode = inodes_.get_inode(node_id);
  const client::File file = files_.get_handle(info).file;
  const client::Range range{static_cast<uint64_t>(offset), static_cast<uint64_t>(length)};
  coherence_.record_locked_request(inode, file, extends_file ? range.offset + range.length : 0);
  const bool may_change_file =
      zeroes_range || range.offset + range.length > inode.kernel_size.get_latest();
  inode.resize_start_time = may_change_file ? BootClock::now() : TimePoint::max();
  inode.kernel_size.set_resizing(extends_file);
  const auto reply = [=, this, &inode](const client::Result<void>& result) {
    if (extends_file && result) inode.kernel_size.record_write(range.offset + range.length);
    // The kernel has refused all sizes during this call, and a failed one can have extended the
    // file.
    if (extends_file && (!result || !file.is_delegated())) coherence_.mark_size_stale(inode);
    inode.kernel_size.set_resizing(false);
    reply_status(request, result);
  };
  const auto send_first_change = [&](client::Callback<void> finish) {
    const auto start = [&](std::function<bool()> may_send, client::Callback<void> callback) {
      extends_file ? file.allocate_async(range, std::move(may_send), std::move(callback))
                   : file.deallocate_async(range, std::move(may_send), std::move(callback));
    };
    interrupts_.send_change<void>(request, inode.handle.group_index, start, std::move(finish),
                                  [&inode] { inode.kernel_size.set_resizing(false); });
  };
  if (!zeroes_range) return send_first_change(reply);
  const auto allocate_again = [=] {
    if (!extends_file) return reply({});
    file.allocate_async(range, [=](const client::Result<void>& result) {
      // The data and the size are final by now, so without space the range stays a hole.
      const int error_number = result ? 0 : client::get_errno(result.error());
      reply(error_number == EDQUOT || error_number == ENOSPC ? client::Result<void>{} : result);
    });
  };
  const auto drop_pages = [=, this, &inode](const std::function<void()>& next) {
    inode.is_allocation_awaiting_pages = true;
    mapping_handler_.drop_changed_pages(inode, range, [next, &inode] {
      inode.is_allocation_awaiting_pages = false;
      next();
    });
  };
  const auto finish_hole = [=](const client::Result<void>& result) {
    result ? drop_pages(allocate_again) : reply(result);
  };
  if (!extends_file) return send_first_change(finish_hole);
  // A quota could refuse to allocate a hole again, but refuses no write to an allocated range. Only
  // a full disk does, which still accepts a hole.
  const auto finish_writes = [=](const client::Result<void>& result) {
    if (!result && client::get_errno(result.error()) == ENOSPC)
      return file.deallocate_async(range, finish_hole);
    // Another client's truncation during the writes would leave the size at the end of the last
    // one.
    drop_pages([=] { result ? allocate_again() : reply(result); });
  };
  // The allocation comes first, so that a lack of space fails the call before any data is gone.
  send_first_change([=](const client::Result<void>& allocated) {
    allocated ? write_zeros(file, range.offset, range.offset + range.length, finish_writes)
              : reply(allocated);
  });
}

// After EOPNOTSUPP, the kernel makes this one copy with reads and writes. Otherwise it treats the
// file as in a fallocate: it holds the inode's lock, ignores all sizes, and then drops the pages.
void DataHandler::copy_range(fuse_req_t request, fuse_ino_t source_node_id, off_t source_offset,
                             fuse_file_info* source_info, fuse_ino_t node_id, off_t offset,
                             fuse_file_info* info, size_t size, int /*flags*/) {
  Inode& inode = inodes_.get_inode(node_id);
  // The kernel would drop a concurrent store into a page that the copy covers only in part.
  if (services_.allows_shared_mappings || inode.wal_index_memory.is_active() ||
      inodes_.get_inode(source_node_id).wal_index_memory.is_active()) {
    return static_cast<void>(fuse_reply_err(request, EOPNOTSUPP));
  }
  const client::File file = files_.get_handle(info).file;
  coherence_.record_locked_request(inode, file, offset);
  inode.resize_start_time = BootClock::now();
  inode.kernel_size.set_resizing(true);
  const auto start = [&](std::function<bool()> may_send, client::Callback<uint64_t> callback) {
    file.copy_async(files_.get_handle(source_info).file,
                    {static_cast<uint64_t>(source_offset), size}, offset, std::move(may_send),
                    std::move(callback));
  };
  const auto finish = [=, this, &inode](const client::Result<uint64_t>& count) {
    if (count) inode.kernel_size.record_write(offset + *count);
    // A failed copy can have extended the file too.
    if (!count || !file.is_delegated()) coherence_.mark_size_stale(inode);
    inode.kernel_size.set_resizing(false);
    if (count) return static_cast<void>(fuse_reply_write(request, *count));
    const int error_number = client::get_errno(count.error());
    fuse_reply_err(request,
                   error_number == EINVAL || error_number == EXDEV ? EOPNOTSUPP : error_number);
  };
  interrupts_.send_change<uint64_t>(request, inode.handle.group_index, start, finish,
                                    [&inode] { inode.kernel_size.set_resizing(false); });
}

void DataHandler::seek_file(fuse_req_t request, fuse_ino_t node_id, off_t offset, int whence,
                            fuse_file_info* info) {
  if (offset < 0) return static_cast<void>(fuse_reply_err(request, ENXIO));
  const auto seek = [=, this, file = files_.get_handle(info).file] {
    const auto ticket = interrupts_.watch_request(request, InterruptPolicy::kAbandonOnKill);
    const auto reply = [=, this](const client::Result<uint64_t>& found) {
      if (!interrupts_.finish_request(ticket)) return;
      if (found) return static_cast<void>(fuse_reply_lseek(request, static_cast<off_t>(*found)));
      // After ENOSYS the kernel reports files without holes.
      const int error_number = client::get_errno(found.error());
      fuse_reply_err(request, error_number == EOPNOTSUPP ? ENOSYS : error_number);
    };
    whence == SEEK_DATA ? file.find_data_async(offset, reply) : file.find_hole_async(offset, reply);
  };
  // A store into a mapping can have filled a hole.
  Inode& inode = inodes_.get_inode(node_id);
  lock_handler_.call_when_written_back(
      request, write_back_handler_.make_write_back_call(request, inode, files_.get_handle(info)),
      inode, seek);
}

}  // namespace rangefs::mount

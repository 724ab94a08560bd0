// The FileSystem handlers for fallocate, and for lseek with SEEK_DATA or SEEK_HOLE.

#include "mount/handlers/file_system.h"

namespace rangefs::mount {

void FileSystem::allocate_range(fuse_req_t request, fuse_ino_t node_id, int mode, off_t offset,
                                off_t length, fuse_file_info* info) {
  const bool extends_file = (mode & FALLOC_FL_KEEP_SIZE) == 0;
  const bool zeroes_range = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  // NFS cannot reserve space past the end of a file.
  if (!extends_file && !zeroes_range) return static_cast<void>(fuse_reply_err(request, EOPNOTSUPP));
  Inode& inode = inodes_.get_inode(node_id);
  const client::File file = files_.get_handle(info).file;
  const client::Range range{static_cast<uint64_t>(offset), static_cast<uint64_t>(length)};
  record_locked_request(inode, file, extends_file ? range.offset + range.length : 0);
  inode.kernel_size.set_resizing(extends_file);
  const auto reply = [request, &inode](const client::Result<void>& result) {
    inode.kernel_size.set_resizing(false);
    reply_status(request, result);
  };
  const auto extend_file = [=, this, &inode] {
    if (!extends_file) return reply({});
    file.allocate_async(range, [=, this, &inode](const client::Result<void>& result) {
      if (result) inode.kernel_size.record_write(range.offset + range.length);
      // The kernel has refused all sizes during this call.
      if (!file.is_delegated()) revalidator_.mark_size_stale(inode);
      reply(result);
    });
  };
  if (!zeroes_range) return extend_file();
  file.deallocate_async(range, [=, this, &inode](const client::Result<void>& result) {
    if (!result) return reply(result);
    drop_changed_pages(inode, range, extend_file);
  });
}

void FileSystem::seek_file(fuse_req_t request, fuse_ino_t node_id, off_t offset, int whence,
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
  call_when_written_back(request, make_write_back_call(request, inode, files_.get_handle(info)),
                         inode, seek);
}

}  // namespace rangefs::mount

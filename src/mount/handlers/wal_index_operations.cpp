// The FileSystem handlers for the data of a SQLite WAL index. It is the only kind of file that is
// opened through the kernel's page cache, which every kernel can map shared.

#include "mount/handlers/file_system.h"

namespace rangefs::mount {

void FileSystem::activate_wal_index(Inode& inode) {
  inode.wal_index_memory.activate();
  if (inode.is_mapped) inode.mapped_file->clear_failures();
  inodes_.set_mapped(inode, false);
}

void FileSystem::write_wal_index(fuse_req_t request, Inode& inode, std::string_view data,
                                 off_t offset, const fuse_file_info& info) {
  if (!inode.wal_index_memory.write_bytes(offset, data)) {
    return static_cast<void>(fuse_reply_err(request, EFBIG));
  }
  if (info.writepage) return static_cast<void>(fuse_reply_write(request, data.size()));
  // SQLite writes only to extend the file. The kernel keeps the page locked until the reply, which
  // therefore must not wait for an invalidation or a refresh of the size.
  const auto buffer = std::make_shared<std::string>(data);
  const auto reply = [=, &inode] {
    inode.kernel_size.record_write(offset + buffer->size());
    fuse_reply_write(request, buffer->size());
  };
  files_.get_handle(&info).file.write_async(
      offset, std::as_bytes(std::span{*buffer}), kWriteStability,
      [=](const client::Result<void>& result) { reply_result(request, result, reply); });
}

}  // namespace rangefs::mount

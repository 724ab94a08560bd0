// The FileSystem handlers for memory mappings, which are the only users of the kernel's page cache.
//
// Mapped pages follow the locks: they are written back before an unlock and dropped after a grant.
// See journal/mount-mmap.md.

#include <spdlog/spdlog.h>

#include <future>

#include "mount/file_system.h"

namespace rangefs::mount {
namespace {

/// The bytes that SQLite locks in its WAL index, the "-shm" file.
constexpr off_t kWalLockOffset = 120;
constexpr off_t kWalLockCount = 9;
/// Where the mount's processes lock these bytes instead.
constexpr off_t kWalLockShift = off_t{1} << 62;
/// The kernel's owner IDs are scrambled 64-bit values.
constexpr client::LockOwner kMountOwner{.id = 2};

/// The WRITE calls for one write-back request.
struct WriteBack {
  fuse_req_t request = nullptr;
  std::string data;
  std::atomic<size_t> pending_count = 1;
  std::atomic<int> error = 0;

  void finish_part() {
    if (--pending_count > 0) return;
    error != 0 ? fuse_reply_err(request, error) : fuse_reply_write(request, data.size());
  }
};

}  // namespace

void FileSystem::read_pages(fuse_req_t request, fuse_ino_t node_id, size_t size, off_t offset,
                            fuse_file_info* info) {
  Inode& inode = inodes_.get_inode(node_id);
  // Its stores could not be written back.
  if (files_.get_handle(info).access == client::Access::kReadWrite &&
      inode.read_write_files.has_lost_file()) {
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  if (!inode.mapped_file) inode.mapped_file = std::make_shared<MappedFile>();
  inode.is_mapped = true;
  const client::File file = files_.get_handle(info).file;
  const auto buffer = std::make_shared_for_overwrite<char[]>(size);
  const auto reply = [=, this, &inode, mapped = inode.mapped_file](size_t read_size) {
    // Only a read-write descriptor can be mapped for writing, and mmap drops the cached pages.
    if (!inode.read_write_files.is_empty() &&
        mapped->record_pages(offset, size, {buffer.get(), read_size})) {
      invalidator_.invalidate_pages(node_id, mapped, [](bool /*is_invalidated*/) {});
    }
    fuse_reply_buf(request, buffer.get(), read_size);
  };
  file.read_async(offset, std::as_writable_bytes(std::span{buffer.get(), size}),
                  make_query_callback<size_t>(request, reply));
}

void FileSystem::write_pages(fuse_req_t request, fuse_ino_t node_id, std::string_view data,
                             off_t offset, fuse_file_info* info) {
  const Inode& inode = inodes_.get_inode(node_id);
  const auto& mapped = inode.mapped_file;
  const auto changes = mapped ? mapped->take_changes(offset, data) : std::nullopt;
  if (!changes) {
    spdlog::error("refused to write back offset={} size={}: a page has no copy", offset,
                  data.size());
    return static_cast<void>(fuse_reply_err(request, EIO));
  }
  // All mappings share the page, so it may have the stores of a process whose locks were revoked.
  if (inode.read_write_files.has_lost_file())
    return static_cast<void>(fuse_reply_err(request, EIO));
  const client::File file = files_.get_handle(info).file;
  const auto write_back = std::make_shared<WriteBack>();
  write_back->request = request;
  write_back->data = data;
  for (const MappedFile::Change& change : *changes) {
    ++write_back->pending_count;
    const auto bytes = std::span{write_back->data}.subspan(change.offset - offset, change.size);
    file.write_async(change.offset, std::as_bytes(bytes), client::Stability::kUnstable,
                     [this, write_back](const client::Result<void>& result) {
                       listings_.invalidate_entries();
                       if (!result) write_back->error = client::get_errno(result.error());
                       write_back->finish_part();
                     });
  }
  write_back->finish_part();
}

void FileSystem::reply_lock_granted(fuse_req_t request, fuse_ino_t node_id) {
  const Inode& inode = inodes_.get_inode(node_id);
  if (!inode.is_mapped) return static_cast<void>(fuse_reply_err(request, 0));
  invalidator_.invalidate_pages(node_id, inode.mapped_file, [request](bool is_invalidated) {
    fuse_reply_err(request, is_invalidated ? 0 : EIO);
  });
}

// The kernel drops the range's pages before a direct write, but a fault can read them again before
// the server has the data.
void FileSystem::reply_written(fuse_req_t request, fuse_ino_t node_id, off_t offset, size_t size) {
  if (!inodes_.get_inode(node_id).is_mapped)
    return static_cast<void>(fuse_reply_write(request, size));
  invalidator_.invalidate_range(node_id, offset, static_cast<off_t>(size),
                                [=](bool /*is_invalidated*/) { fuse_reply_write(request, size); });
}

bool FileSystem::write_back_pages(fuse_req_t request, fuse_ino_t node_id) {
  const Inode& inode = inodes_.get_inode(node_id);
  if (!inode.is_mapped || inode.read_write_files.is_empty()) return true;
  loop_.release_leadership();
  const auto result = std::make_shared<std::promise<bool>>();
  auto future = result->get_future();
  invalidator_.invalidate_pages(node_id, inode.mapped_file, [result](bool is_invalidated) {
    result->set_value(is_invalidated);
  });
  if (future.get()) return true;
  fuse_reply_err(request, EIO);
  return false;
}

void FileSystem::record_name(fuse_ino_t node_id, std::string_view name) {
  if (name.ends_with("-shm")) inodes_.get_inode(node_id).is_wal_index = true;
}

// SQLite's WAL index is shared memory that its locks do not order, so it works on one host at a
// time. Until its last close the mount holds all of SQLite's lock bytes, which gives every other
// client SQLITE_BUSY, and the mount's processes lock other bytes instead.
off_t FileSystem::get_wal_lock_shift(fuse_ino_t node_id, const struct flock& lock) {
  const bool is_wal_lock = lock.l_start >= kWalLockOffset && lock.l_len > 0 &&
                           lock.l_len <= kWalLockOffset + kWalLockCount - lock.l_start;
  return is_wal_lock && inodes_.get_inode(node_id).is_wal_index ? kWalLockShift : 0;
}

bool FileSystem::claim_wal_index(fuse_req_t request, const client::File& file) {
  loop_.release_leadership();
  const auto result = file.lock(
      {.range = {kWalLockOffset, kWalLockCount}, .owner = kMountOwner, .timeout = client::kNoWait});
  if (!result) reply_error(request, result.error());
  return result.has_value();
}

}  // namespace rangefs::mount

#pragma once

#include "mount/handlers/mount_services.h"
#include "mount/handlers/write_back_handler.h"

namespace rangefs::mount {

/// Answers the requests for POSIX, open file description (OFD) and flock locks, and FLUSH.
class LockHandler {
 public:
  LockHandler(MountServices& services, WriteBackHandler& write_back_handler)
      : services_(services), write_back_handler_(write_back_handler) {}

  void test_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, struct flock* lock);
  void set_lock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, struct flock* lock,
                int should_wait);
  void set_flock(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info, int operation);
  void flush_file(fuse_req_t request, fuse_ino_t node_id, fuse_file_info* info);
  /// Calls `next` after `write_back_pages`, or replies with its error.
  void call_when_written_back(fuse_req_t request, WriteBackCall call, Inode& inode,
                              std::function<void()> next);
  void release_description_locks(Inode& inode, const OpenHandle& handle);

 private:
  using PendingLock = std::shared_ptr<PosixLockTable::Request>;
  /// See `WalIndexRegistry::record_lock_request`.
  off_t record_wal_request(Inode& inode, const OpenHandle& handle, const struct flock& lock);
  PendingLock add_pending_lock(fuse_req_t request, Inode& inode, const OpenHandle& handle,
                               const client::LockRequest& lock);
  /// The grant revalidates `inode`, unless that is null.
  void acquire_lock(fuse_req_t request, Inode* inode, OpenHandle& handle, const client::File& file,
                    const client::LockRequest& lock, const PendingLock& pending);
  /// With a `caller`, it first opens the file again for reading and writing.
  void acquire_flock(fuse_req_t request, Inode& inode, OpenHandle& handle,
                     const client::LockRequest& lock, const client::Caller& caller);

  MountServices& services_;
  WriteBackHandler& write_back_handler_;
  client::Client& client_ = services_.client;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  MappedInodeList& mapped_inodes_ = services_.mapped_inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  const std::shared_ptr<OpenDescriptionTable>& descriptions_ = services_.descriptions;
  WalIndexRegistry& wal_indexes_ = services_.wal_indexes;
  CacheCoherence& coherence_ = services_.coherence;
  ProcessFence& fence_ = services_.fence;
  InterruptMonitor& interrupts_ = services_.interrupts;

  uint64_t flock_owner_count_ = 0;
};

}  // namespace rangefs::mount

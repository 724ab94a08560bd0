#pragma once

#include "mount/handlers/mount_services.h"

namespace rangefs::mount {

/// Writes back and drops the kernel's cached pages, and keeps the data of a SQLite WAL index. That
/// is the only kind of file that is opened through the page cache, which every kernel can map
/// shared.
class MappingHandler {
 public:
  explicit MappingHandler(MountServices& services) : services_(services) {}

  /// Replies to a direct read, whose buffer can be in a mapping of this mount.
  void reply_read(fuse_req_t request, const Inode& inode, uint64_t offset,
                  const std::shared_ptr<char[]>& data, size_t size);

  void write_pages(fuse_req_t request, fuse_ino_t node_id, std::string_view data, off_t offset,
                   fuse_file_info* info);
  /// Calls `next` once the cached pages that a change of `range` has made stale are gone.
  void drop_changed_pages(Inode& inode, client::Range range, std::function<void()> next);
  void resend_failed_changes(Inode& inode, const std::shared_ptr<CompletionGroup>& group);

  /// From here on, the file's pages are those of its WalIndexMemory.
  void activate_wal_index(Inode& inode);
  void write_wal_index(fuse_req_t request, Inode& inode, std::string_view data, off_t offset,
                       const fuse_file_info& info);

 private:
  MountServices& services_;
  client::Client& client_ = services_.client;
  Scheduler& scheduler_ = services_.scheduler;
  CredentialCache& credentials_ = services_.credentials;
  InodeTable& inodes_ = services_.inodes;
  MappedInodeList& mapped_inodes_ = services_.mapped_inodes;
  HandleTable<OpenHandle>& files_ = services_.files;
  FuseKernelCache& kernel_cache_ = services_.kernel_cache;
  PageInvalidator& invalidator_ = services_.invalidator;
  StoreFence& store_fence_ = services_.store_fence;
  CacheCoherence& coherence_ = services_.coherence;
  ProcessFence& fence_ = services_.fence;

  /// The threads that have had a direct read answered since the latest write-back request.
  absl::flat_hash_set<pid_t> readers_since_write_back_;
};

}  // namespace rangefs::mount

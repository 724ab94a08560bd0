#pragma once

#include "mount/handlers/mapping_handler.h"
#include "mount/handlers/mount_services.h"
#include "posix/coherence/write_back_batcher.h"

namespace rangefs::mount {

/// A call that must not succeed before its process's stores have reached the server.
struct WriteBackCall {
  Thread thread;
  uint64_t file_handle = 0;
  pid_t opener_id = 0;
  /// When the descriptor was opened, or `TimePoint::max()` if it cannot be mapped for writing.
  TimePoint mappable_time;
  bool has_exclusive_lock = false;
  bool has_mappings = true;  ///< False during exit and execve.
  /// An unlock can fail with ETIMEDOUT and keep its lock. A close cannot, so it waits.
  bool may_time_out = false;
  /// False for a shared lock that cannot be a downgrade. A later call reports them.
  bool reports_failures = true;
};

/// Decides which stores an unlock, fsync or close sends to the server, and whom it tells of a
/// failure.
class WriteBackHandler {
 public:
  WriteBackHandler(MountServices& services, MappingHandler& mapping_handler)
      : services_(services), mapping_handler_(mapping_handler) {}

  WriteBackCall make_write_back_call(fuse_req_t request, const Inode& inode,
                                     const OpenHandle& handle, uint64_t owner_id = 0);
  /// Sends the server all stores into `inode` and into the other files that its locks may guard.
  void write_back_pages(const WriteBackCall& call, Inode& inode, StatusCallback callback);
  /// Sends the failed changes of the call's own file again, and reports a loss of stores.
  void resend_own_changes(const WriteBackCall& call, Inode& inode, StatusCallback callback);
  /// Call before an exclusive lock ends without a successful write-back. Sent later, the stores
  /// could replace the next holder's data. `reporter`, if not null, is about to fail.
  void discard_failed_changes(const WriteBackCall* reporter, const std::function<void()>& next);

 private:
  MountServices& services_;
  MappingHandler& mapping_handler_;
  Scheduler& scheduler_ = services_.scheduler;
  CredentialCache& credentials_ = services_.credentials;
  MappedInodeList& mapped_inodes_ = services_.mapped_inodes;
  PageInvalidator& invalidator_ = services_.invalidator;
  CacheCoherence& coherence_ = services_.coherence;
  DiscardNoticeTable& discard_notices_ = services_.discard_notices;

  WriteBackBatcher write_back_batcher_{scheduler_, invalidator_, services_.kernel_cache};
};

}  // namespace rangefs::mount

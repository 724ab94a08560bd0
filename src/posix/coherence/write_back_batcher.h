#pragma once

#include "posix/coherence/kernel_cache.h"
#include "posix/coherence/page_invalidator.h"
#include "posix/platform/completion_group.h"

namespace rangefs::posix {

/// Writes back mappings for the end of a lock. Concurrent unlocks share each write-back, and the
/// pages stay cached. Thread-safe.
class WriteBackBatcher {
 public:
  WriteBackBatcher(Scheduler& scheduler, PageInvalidator& invalidator, KernelCache& kernel_cache)
      : scheduler_(scheduler), invalidator_(invalidator), kernel_cache_(kernel_cache) {}

  /// Calls `callback` once: with 0, with EIO, or if `may_time_out` with ETIMEDOUT, so that a file
  /// that waits for a stopped client or replica group does not block all unlocks of the mount.
  void write_back_file(const std::shared_ptr<Inode>& inode, bool may_time_out,
                       StatusCallback callback);

 private:
  /// Returns the callbacks of the write-back that is about to start.
  std::vector<StatusCallback> take_callbacks(const Inode& inode);

  Scheduler& scheduler_;
  PageInvalidator& invalidator_;
  KernelCache& kernel_cache_;
  std::mutex mutex_;
  absl::flat_hash_map<const Inode*, std::vector<StatusCallback>> unstarted_callbacks_;
};

}  // namespace rangefs::posix

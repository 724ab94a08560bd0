#pragma once

#include "mount/coherence/page_invalidator.h"
#include "mount/coherence/size_refresher.h"
#include "mount/fuse/completion_group.h"

namespace rangefs::mount {

/// Writes back the mappings of other processes for the end of an exclusive lock, which can guard
/// any of them. Concurrent unlocks share each write-back, and the pages stay cached. Thread-safe.
class WriteBackBatcher {
 public:
  WriteBackBatcher(client::Client& client, PageInvalidator& invalidator, SizeRefresher& refresher)
      : client_(client), invalidator_(invalidator), refresher_(refresher) {}

  /// Calls `callback` once: with 0, with EIO, or if `may_time_out` with ETIMEDOUT, so that a file
  /// that waits for a stopped client or replica group does not block all unlocks of the mount.
  void write_back_file(const std::shared_ptr<Inode>& inode, bool may_time_out,
                       StatusCallback callback);

 private:
  /// Returns the callbacks of the write-back that is about to start.
  std::vector<StatusCallback> take_callbacks(const Inode& inode);

  client::Client& client_;
  PageInvalidator& invalidator_;
  SizeRefresher& refresher_;
  std::mutex mutex_;
  absl::flat_hash_map<const Inode*, std::vector<StatusCallback>> unstarted_callbacks_;
};

}  // namespace rangefs::mount

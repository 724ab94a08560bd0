#pragma once

#include "mount/coherence/page_invalidator.h"
#include "mount/coherence/size_refresher.h"

namespace rangefs::mount {

/// Writes back the mappings of other processes for the end of an exclusive lock, which can guard
/// any of them. Concurrent unlocks share each write-back, and the pages stay cached. Thread-safe.
class WriteBackBatcher {
 public:
  /// Receives whether the pages were written back.
  using Callback = std::function<void(bool)>;

  WriteBackBatcher(client::Client& client, PageInvalidator& invalidator, SizeRefresher& refresher)
      : client_(client), invalidator_(invalidator), refresher_(refresher) {}

  /// A file that waits for a stopped client or replica group must not block all unlocks, so
  /// `callback` is destroyed without a call after a timeout.
  void write_back_file(const std::shared_ptr<Inode>& inode, Callback callback);

 private:
  /// The callbacks of one write-back, until it ends or times out. Guarded by `mutex_`.
  using Batch = std::optional<std::vector<Callback>>;

  std::vector<Callback> take_callbacks(Batch& batch);

  client::Client& client_;
  PageInvalidator& invalidator_;
  SizeRefresher& refresher_;
  std::mutex mutex_;
  absl::flat_hash_map<const Inode*, std::shared_ptr<Batch>> unstarted_batches_;
};

}  // namespace rangefs::mount

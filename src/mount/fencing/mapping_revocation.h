#pragma once

#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "mount/coherence/page_invalidator.h"
#include "mount/fuse/completion_group.h"
#include "mount/inodes/inode_table.h"

namespace rangefs::mount {

/// Drops the kernel's cached pages of the file, if it has any. Calls `callback` on any thread, with
/// true if they are gone.
void drop_cached_pages(PageInvalidator& invalidator, const std::shared_ptr<Inode>& inode,
                       std::function<void(bool)> callback);

/// Ends the writable mappings of a mount whose descriptions stay valid, as they do when one process
/// is revoked. Nothing shows whose a store is, so it applies to all processes. Thread-safe.
class MappingRevocation {
 public:
  explicit MappingRevocation(PageInvalidator& invalidator) : invalidator_(invalidator) {}

  /// Writes back and drops the pages of the files that can be mapped for writing, and keeps
  /// `completion` until then. Afterwards their writable mappings get SIGBUS, and no store reaches
  /// the server, until `restore_mappings`.
  void revoke_mappings(const std::vector<std::shared_ptr<Inode>>& open_inodes,
                       const std::shared_ptr<CompletionGroup>& completion);
  /// Precondition: no call of `revoke_mappings` still keeps its `completion`.
  void restore_mappings();
  /// False while the file's pages are being dropped, so that none returns.
  [[nodiscard]] bool may_read_pages(const Inode& inode);

 private:
  PageInvalidator& invalidator_;
  std::mutex mutex_;
  std::multiset<const Inode*> dropping_inodes_;
  std::vector<std::shared_ptr<Inode>> revoked_inodes_;
};

}  // namespace rangefs::mount

#include "mount/fencing/mapping_revocation.h"

namespace rangefs::mount {

void drop_cached_pages(PageInvalidator& invalidator, const std::shared_ptr<Inode>& inode,
                       std::function<void(bool)> callback) {
  if (!inode->is_mapped) return callback(true);
  invalidator.run_task(
      inode->node_id,
      [&invalidator, inode] {
        return invalidator.invalidate_pages(inode->node_id, *inode->mapped_file);
      },
      std::move(callback));
}

void MappingRevocation::revoke_mappings(const std::vector<std::shared_ptr<Inode>>& open_inodes,
                                        const std::shared_ptr<CompletionGroup>& completion) {
  for (const auto& inode : open_inodes) {
    if (inode->read_write_files.is_empty()) continue;
    {
      const std::lock_guard lock{mutex_};
      dropping_inodes_.insert(inode.get());
    }
    // The process still has its locks, so what it has stored so far may be written back.
    drop_cached_pages(invalidator_, inode, [this, inode, completion](bool is_dropped) {
      if (!is_dropped) completion->record_error(EIO);
      if (inode->is_mapped) inode->mapped_file->clear_failures();
      inode->read_write_files.begin_revocation();
      const std::lock_guard lock{mutex_};
      revoked_inodes_.push_back(inode);
      dropping_inodes_.erase(dropping_inodes_.find(inode.get()));
    });
  }
}

void MappingRevocation::restore_mappings() {
  std::unique_lock lock{mutex_};
  const auto inodes = std::exchange(revoked_inodes_, {});
  lock.unlock();
  for (const auto& inode : inodes) {
    // The cached pages may have stores whose write-back was refused.
    drop_cached_pages(invalidator_, inode,
                      [inode](bool /*is_dropped*/) { inode->read_write_files.end_revocation(); });
  }
}

bool MappingRevocation::may_read_pages(const Inode& inode) {
  const std::lock_guard lock{mutex_};
  return !dropping_inodes_.contains(&inode);
}

}  // namespace rangefs::mount

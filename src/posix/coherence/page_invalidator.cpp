#include "posix/coherence/page_invalidator.h"

namespace rangefs::posix {

void PageInvalidator::drop_pages(Inode& inode, const std::shared_ptr<CompletionGroup>& completion) {
  scheduler_.submit_task(
      inode.node_id,
      [this, file = inode.shared_from_this()] {
        return invalidate_pages(file->node_id, *file->mapped_file);
      },
      [completion](bool is_dropped) {
        if (completion && !is_dropped) completion->record_error(EIO);
      });
}

void PageInvalidator::drop_oldest_pages(Inode& inode,
                                        const std::shared_ptr<CompletionGroup>& completion) {
  const auto drop = [this, file = inode.shared_from_this()] {
    const auto eviction = file->mapped_file->plan_eviction();
    if (!eviction) return true;
    for (const client::Range range : eviction->ranges) {
      if (!kernel_cache_.invalidate_range(file->node_id, static_cast<off_t>(range.offset),
                                          static_cast<off_t>(range.length))) {
        return false;
      }
    }
    file->mapped_file->finish_invalidation(eviction->end_serial);
    return true;
  };
  scheduler_.submit_task(inode.node_id, drop, [completion](bool is_dropped) {
    if (completion && !is_dropped) completion->record_error(EIO);
  });
}

bool PageInvalidator::invalidate_pages(NodeId node_id, MappedFile& file) {
  const uint64_t end_serial = file.begin_invalidation();
  if (!kernel_cache_.invalidate_range(node_id, 0, /*size=*/0)) return false;
  file.finish_invalidation(end_serial);
  return true;
}

bool PageInvalidator::invalidate_unlocked_pages(NodeId node_id, MappedFile& file) {
  uint64_t offset = 0;
  for (const client::Range range : file.pending_reads.exclude_reads()) {
    if (range.offset > offset &&
        !kernel_cache_.invalidate_range(node_id, static_cast<off_t>(offset),
                                        static_cast<off_t>(range.offset - offset))) {
      return false;
    }
    offset = std::max(offset, range.offset + range.length);
  }
  return kernel_cache_.invalidate_range(node_id, static_cast<off_t>(offset), /*size=*/0);
}

}  // namespace rangefs::posix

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

bool PageInvalidator::invalidate_pages(NodeId node_id, MappedFile& file,
                                       std::span<const client::Range> kept_ranges) {
  const uint64_t end_serial = file.begin_invalidation();
  if (!invalidate_other_ranges(node_id, kept_ranges)) return false;
  file.finish_invalidation(end_serial, kept_ranges);
  return true;
}

bool PageInvalidator::invalidate_unlocked_pages(NodeId node_id, MappedFile& file) {
  return invalidate_other_ranges(node_id, file.pending_reads.exclude_reads());
}

bool PageInvalidator::invalidate_other_ranges(NodeId node_id,
                                              std::span<const client::Range> sorted_ranges) {
  uint64_t offset = 0;
  for (const client::Range range : sorted_ranges) {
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

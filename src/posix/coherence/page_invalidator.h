#pragma once

#include <memory>

#include "posix/coherence/kernel_cache.h"
#include "posix/platform/completion_group.h"
#include "posix/platform/scheduler.h"

namespace rangefs::posix {

/// Makes the kernel write back and drop all cached pages of a file, and drops the MappedFile's
/// copies of them. Thread-safe.
class PageInvalidator {
 public:
  PageInvalidator(Scheduler& scheduler, KernelCache& kernel_cache)
      : scheduler_(scheduler), kernel_cache_(kernel_cache) {}

  /// `inode` has been mapped. Keeps `completion`, which may be null, until the pages are gone.
  void drop_pages(Inode& inode, const std::shared_ptr<CompletionGroup>& completion);
  /// The same for the pages of `MappedFile::plan_eviction`.
  void drop_oldest_pages(Inode& inode, const std::shared_ptr<CompletionGroup>& completion);

  /// For a task in the file's queue. Returns true when the pages are gone, except those of
  /// `kept_ranges`, which are sorted and disjoint.
  bool invalidate_pages(NodeId node_id, MappedFile& file,
                        std::span<const client::Range> kept_ranges = {});
  /// Drops the pages that no read has locked, and has those reads repeated. Must be a task in a
  /// queue from `get_bypass_queue_id`, with the ID of the last read: a later one can block it.
  bool invalidate_unlocked_pages(NodeId node_id, MappedFile& file);

 private:
  bool invalidate_other_ranges(NodeId node_id, std::span<const client::Range> sorted_ranges);

  Scheduler& scheduler_;
  KernelCache& kernel_cache_;
};

}  // namespace rangefs::posix

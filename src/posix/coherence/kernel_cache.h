#pragma once

#include <sys/types.h>

#include <functional>

#include "posix/files/inode.h"

namespace rangefs::posix {

/// The kernel's copies of the sizes, permissions and pages of open files. Each call can wait for
/// requests to this mount, and so for other clients. It must therefore be a task in the file's
/// queue, unless it names another. Thread-safe.
class KernelCache {
 public:
  /// Must not block. The kernel keeps an inode locked until the one call of `unlock`.
  using LockedAction = std::function<void(const std::function<void()>& unlock)>;

  virtual ~KernelCache() = default;

  /// Writes back and drops the pages of the range, which extends to the end if `size` is 0. Returns
  /// true when they are gone.
  virtual bool invalidate_range(NodeId node_id, off_t offset, off_t size) = 0;

  /// Writes back the dirty pages of an open file, which stay cached. Needs the server only for
  /// those. Must be a task in the queue from `get_write_back_queue_id`. Returns false if the mount
  /// has been detached, or its user may not read the file.
  [[nodiscard]] virtual bool write_back_pages(const Inode& inode) = 0;

  /// Gives the kernel the current size and permissions. If the mount has been detached, it uses the
  /// descriptors of the process `opener_id`. Returns false if the kernel may still have an older
  /// size. Unless `is_deferred` is null, it sets that and returns false as soon as a truncation or
  /// fallocate makes the kernel ignore the size.
  [[nodiscard]] virtual bool refresh_size(Inode& inode, pid_t opener_id, bool* is_deferred) = 0;

  /// The kernel's copy of the size of an open file. Waits neither for the server nor for a page. No
  /// value if the mount has been detached and no descriptor of the file is visible. Must be a task
  /// in a queue from `get_size_query_queue_id`.
  [[nodiscard]] virtual std::optional<uint64_t> read_cached_size(const Inode& inode) = 0;
  /// Gives the kernel the current size once, without waiting for a running refresh. The kernel
  /// takes it before it waits for the file's locked pages. Must be a task in such a queue too.
  virtual bool report_size(const Inode& inode) = 0;
  /// Raises the kernel's size to `size`, and stores `last_byte` if its page is cached. Waits
  /// only for that page, and needs no queue.
  virtual bool raise_size(NodeId node_id, uint64_t size, std::byte last_byte) = 0;

  /// Returns once the calls that hold the kernel's lock of `inode` have ended, and `locked_action`,
  /// which may be null, has run under that lock. Must be a task in the queue from
  /// `get_barrier_queue_id`. Returns false if the file is gone, or the mount has been detached.
  virtual bool wait_for_inode_lock(const Inode& inode, const LockedAction& locked_action) = 0;
};

}  // namespace rangefs::posix

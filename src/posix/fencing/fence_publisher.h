#pragma once

#include <sys/types.h>

#include <set>

namespace rangefs::posix {

/// What a mount shares with the earlier and later mounts at its path, and with administrators.
/// Thread-safe.
class FencePublisher {
 public:
  virtual ~FencePublisher() = default;

  /// Whether an earlier mount is still in use, and may have a descriptor that was used for a lock.
  [[nodiscard]] virtual bool has_predecessor_with_locker() = 0;
  /// Tells later mounts whether such a descriptor is open on this one. Returns false on failure.
  virtual bool write_has_locker(bool has_locker) = 0;
  /// `inode_numbers` are the files on which a lost lock's descriptor is open. Without `is_fenced`,
  /// they keep only the StoreFence raised. Can block.
  virtual void report_fence(bool is_fenced, const std::set<ino_t>& inode_numbers) = 0;
};

}  // namespace rangefs::posix

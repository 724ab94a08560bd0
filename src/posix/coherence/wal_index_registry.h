#pragma once

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>

#include "posix/files/inode.h"

namespace rangefs::posix {

/// Recognizes the locks that SQLite takes on its WAL index. That file is shared memory which the
/// locks do not order, so it works on one host at a time. Until SQLite closes it the mount holds
/// all of `kLockRange`, which gives every other client SQLITE_BUSY, and the mount's processes lock
/// other bytes instead. See journal/design/mount/mount-mmap.md. Only `record_name` and `has_name`
/// are thread-safe.
class WalIndexRegistry {
 public:
  static constexpr client::Range kLockRange{120, 9};

  void record_name(Inode& inode, NodeId parent, std::string_view name);
  /// Whether `record_name` was called with these arguments.
  [[nodiscard]] bool has_name(const Inode& inode, NodeId parent, std::string_view name);
  /// Notes the request, and returns what to add to its offset: 0 unless it is for SQLite's lock on
  /// a WAL index.
  [[nodiscard]] off_t record_lock_request(Inode& inode, const struct flock& lock);
  /// Whether `index` has the name of the WAL index of a database that SQLite has locked.
  [[nodiscard]] bool has_locked_database(const Inode& index);
  /// Call at the last close.
  void remove_file(Inode& inode);

 private:
  std::mutex mutex_;  ///< Guards the name keys of all inodes.
  absl::flat_hash_set<const Inode*> databases_;
};

}  // namespace rangefs::posix

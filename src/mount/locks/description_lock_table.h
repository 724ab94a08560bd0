#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/time.h"
#include "mount/locks/lock_owner_table.h"

namespace rangefs::mount {

/// The open file descriptions through which processes have requested OFD locks or flocks. Any
/// process that shares a description can release those locks, so their requester is in no
/// deadlock. Thread-safe.
class DescriptionLockTable {
 public:
  struct Description {
    std::weak_ptr<LockOwnerTable> lock_owners;
    ino_t inode_number = 0;
    pid_t opener_id = 0;
    TimePoint open_time;
  };

  /// Call while the thread `thread_id` of the process `process_id` waits in its lock call.
  void record_request(uint64_t file_handle, const Description& description, uint64_t owner_id,
                      pid_t process_id, pid_t thread_id);
  void remove_description(uint64_t file_handle);
  /// Whether the process holds such a lock, and shares a description of that file through `fork`.
  /// Scans /proc, and can wait for another process's execve.
  [[nodiscard]] bool has_shared_lock(pid_t process_id);

 private:
  struct Entry {
    Description description;
    absl::flat_hash_set<std::pair<pid_t, uint64_t>> lockers;  ///< Process IDs and owner IDs.
  };

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  /// A cache of the owners of POSIX locks, and of those whose calls /proc does not show.
  absl::flat_hash_set<uint64_t> ignored_owner_ids_;
};

}  // namespace rangefs::mount

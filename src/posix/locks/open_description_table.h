#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "posix/locks/posix_lock_table.h"
#include "posix/platform/process_inspector.h"

namespace rangefs::posix {

/// The open file descriptions through which processes have requested OFD locks, flocks, or locks of
/// an unknown kind. Any process that shares a description can release those locks, and FUSE does
/// not say which processes do. So their requester is in no deadlock, as in Linux. Thread-safe.
class OpenDescriptionTable {
 public:
  /// Only `record_request` uses `processes`.
  explicit OpenDescriptionTable(ProcessInspector& processes) : processes_(processes) {}

  /// Call while the thread `thread_id` of the process `process_id` waits in its lock call.
  void record_request(uint64_t file_handle, const std::shared_ptr<PosixLockTable>& lock_owners,
                      uint64_t owner_id, pid_t process_id, pid_t thread_id);
  void remove_description(uint64_t file_handle);
  /// Whether the process holds such a lock.
  [[nodiscard]] bool has_shared_lock(pid_t process_id);

 private:
  using Locker = std::pair<pid_t, uint64_t>;  ///< A process ID and an owner ID.
  struct Entry {
    std::weak_ptr<PosixLockTable> lock_owners;
    absl::flat_hash_set<Locker> lockers;
  };

  ProcessInspector& processes_;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Entry> entries_;
  absl::flat_hash_set<Locker> posix_lockers_;  ///< A cache.
};

}  // namespace rangefs::posix

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/unique_fd.h"
#include "mount/coherence/store_fence.h"
#include "mount/fencing/mount_fence.h"
#include "mount/fencing/mount_record.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/process/system_call.h"

namespace rangefs::mount {

/// Applies the MountFence to the kernel's requests, and gives it the library's events.
///
/// Also ends the locks of one process, as `rangefs admin revoke --pid` asks. They are released only
/// after no process of the mount can change anything any more:
///
/// 1. They count as lost, which fences the mount. All requests of that process fail with EIO until
///    it exits, and so do those on the descriptions through which it has locked. Lookups, unlocks
///    and closes still work.
/// 2. The StoreFence is raised, until those descriptions are closed.
/// 3. The changes in flight finish.
///
/// Thread-safe.
class FenceFilter final : public RequestFilter {
 public:
  FenceFilter(InodeTable& inodes, PageInvalidator& invalidator, StoreFence& store_fence)
      : inodes_(inodes), invalidator_(invalidator), store_fence_(store_fence) {}

  /// Call before the first request. The mount is fenced while one of `predecessors` is active and
  /// may have a locker.
  void set_records(MountStateWriter state, std::vector<MountRecord> predecessors);
  /// Returns at once.
  void revoke_process(pid_t process_id);
  /// For a kLocksLost event.
  void handle_lost_file(const client::Event& event);

  [[nodiscard]] bool admit_request(const fuse_in_header& header) override;
  [[nodiscard]] int finish_request(uint64_t unique_id, const void* result) override;
  /// Whether the thread's pending change or open for writing began before the loss of a lock.
  [[nodiscard]] bool has_stale_request(pid_t thread_id);
  /// False if the thread's pending OPEN began before the loss of a lock and can lead to a change.
  /// The fence can end before that change arrives, such as the SETATTR for O_TRUNC.
  [[nodiscard]] bool may_finish_open(pid_t thread_id, client::Access access);

  /// Call before the reply that creates the open file description `file_handle`.
  void add_description(uint64_t file_handle, std::shared_ptr<Inode> inode, client::File file);
  /// Call instead of that reply if the open fails.
  void cancel_description(uint64_t file_handle);
  /// Call before requesting a lock through the description.
  void record_lock_request(uint64_t file_handle, const client::File& file, client::LockOwner owner);
  /// For a lock that was just granted. True means that it is being released, and the call must
  /// fail.
  [[nodiscard]] bool release_if_revoked(uint64_t file_handle, client::LockOwner owner);

  /// Whether a write or another change of the file, during which the kernel keeps it locked, has
  /// been pending since before `time`.
  [[nodiscard]] bool has_change_before(fuse_ino_t node_id, TimePoint time);
  /// Calls `next` when the pending changes of the file have finished.
  void call_after_changes(fuse_ino_t node_id, std::function<void()> next);

 private:
  struct Locker {
    client::File file;
    absl::flat_hash_set<pid_t> requester_ids;  ///< Each `LockOwner::process_id` so far.
    pid_t process_id = 0;                      ///< Of the first request.
    bool is_revoked = false;
    std::weak_ptr<CompletionGroup> release;  ///< Releases the owner's locks when it ends.
  };
  struct Description {
    std::shared_ptr<Inode> inode;
    client::File file;
    absl::flat_hash_map<uint64_t, Locker> lockers;  ///< By lock owner.
  };
  struct RevokedProcess {
    pid_t process_id = 0;
    UniqueFd pidfd;                          ///< Closed once the process has exited.
    std::weak_ptr<CompletionGroup> release;  ///< Of its locks.

    [[nodiscard]] bool has_thread(pid_t thread_id) const;
  };

  /// These require `mutex_`.
  void record_close(const FenceRequest& request, uint64_t owner_id);
  void remove_description(uint64_t file_handle);
  void remove_lockers(size_t removed_count);
  void check_predecessors();
  void finish_revocations();
  /// Whether the thread is still in its entry of `stale_call_by_thread_id_`, which this removes.
  [[nodiscard]] bool take_stale_call(pid_t thread_id);
  [[nodiscard]] bool is_revoked_thread(pid_t thread_id) const;
  [[nodiscard]] bool has_lost_description(const Inode& inode) const;
  /// Call after each change of the fence's causes.
  void schedule_report();

  /// Updates the record and the log. Not for the request loop.
  void report_causes();

  InodeTable& inodes_;
  PageInvalidator& invalidator_;
  StoreFence& store_fence_;
  std::optional<MountStateWriter> state_;
  std::mutex mutex_;
  MountFence fence_;
  std::vector<MountRecord> predecessors_;
  std::vector<RevokedProcess> revoked_processes_;
  absl::flat_hash_map<uint64_t, Description> descriptions_;  ///< By file handle.
  absl::flat_hash_map<const Inode*, absl::flat_hash_set<uint64_t>> file_handles_by_inode_;
  /// The system calls in which a LOOKUP was pending at a loss.
  absl::flat_hash_map<pid_t, SystemCall> stale_call_by_thread_id_;
  size_t locker_count_ = 0;
  bool has_published_locker_ = false;
  bool is_report_scheduled_ = false;
};

}  // namespace rangefs::mount

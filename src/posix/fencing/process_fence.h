#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "posix/coherence/store_fence.h"
#include "posix/fencing/fence_publisher.h"
#include "posix/fencing/mount_fence.h"
#include "posix/platform/file_server.h"
#include "posix/platform/process_inspector.h"

namespace rangefs::posix {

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
class ProcessFence {
 public:
  /// Replaces only the reply to a LOOKUP. Of the errors of a revalidation, Linux 6.12 reports only
  /// this and EINTR, which programs retry.
  static constexpr int kStaleLookupError = ENOMEM;

  ProcessFence(Scheduler& scheduler, FileServer& server, ProcessInspector& processes,
               FencePublisher& publisher, StoreFence& store_fence)
      : scheduler_(scheduler),
        server_(server),
        processes_(processes),
        publisher_(publisher),
        store_fence_(store_fence) {}

  /// Call before the first request. Each change checks them again.
  void check_predecessors();

  /// Returns at once, with the pending lock calls that the caller must cancel in the library.
  std::vector<client::RequestId> revoke_process(pid_t process_id);
  /// For a kLocksLost event.
  void handle_lost_file(const client::Event& event);

  /// Call for every request. False makes it fail with EIO.
  [[nodiscard]] bool admit_request(FenceRequest request);
  /// Call for every reply. Returns 0, or an errno that replaces the reply.
  [[nodiscard]] int finish_request(uint64_t request_id);

  /// Whether the thread's pending change or open for writing began before the loss of a lock.
  [[nodiscard]] bool has_stale_request(pid_t thread_id);
  /// False if the thread's pending OPEN began before the loss of a lock and can lead to a change.
  /// The fence can end before that change arrives, such as the SETATTR for O_TRUNC.
  [[nodiscard]] bool may_finish_open(pid_t thread_id, client::Access access);

  /// Call before the reply that creates the open file description `file_handle`.
  void add_description(uint64_t file_handle, std::shared_ptr<Inode> inode, client::File file);
  /// Call instead of that reply if the open fails.
  void cancel_description(uint64_t file_handle);
  /// Call before requesting a lock through the description. False means that the owner is revoked.
  bool record_lock_request(uint64_t file_handle, const client::File& file, client::LockOwner owner);
  /// For a lock that was just granted. True means that it is being released, and the call must
  /// fail.
  [[nodiscard]] bool release_if_revoked(uint64_t file_handle, client::LockOwner owner);

  /// Whether a write or another change of the file, during which the kernel keeps it locked, is
  /// pending.
  [[nodiscard]] bool has_pending_change(NodeId node_id);
  /// Calls `next` when the pending changes of the file have finished.
  void call_after_changes(NodeId node_id, std::function<void()> next);

 private:
  struct Locker {
    client::File file;
    /// The latest request of each `LockOwner::process_id` so far.
    absl::flat_hash_map<pid_t, TimePoint> request_times;
    pid_t process_id = 0;  ///< Of the first request.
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
    std::unique_ptr<ProcessWatch> watch;     ///< Null once the process has exited.
    std::weak_ptr<CompletionGroup> release;  ///< Of its locks.

    [[nodiscard]] bool has_thread(pid_t thread_id) const {
      return watch && watch->has_thread(thread_id);
    }
  };

  /// These require `mutex_`.
  void record_close(const FenceRequest& request, uint64_t owner_id);
  void remove_description(uint64_t file_handle);
  void remove_lockers(size_t removed_count);
  void update_predecessors();
  void finish_revocations();
  /// Whether the thread is still in its entry of `stale_call_by_thread_id_`, which this removes.
  [[nodiscard]] bool take_stale_call(pid_t thread_id);
  [[nodiscard]] bool is_revoked_thread(pid_t thread_id) const;
  /// Whether the lockers of `named_id` all precede the start of the process that now has that ID.
  [[nodiscard]] bool is_reused_id(pid_t named_id, const RevokedProcess& process) const;
  [[nodiscard]] bool has_lost_description(NodeId node_id) const;
  /// Call after each change of the fence's causes.
  void schedule_report();

  /// Updates the record and the log. Not for the request loop.
  void report_causes();

  Scheduler& scheduler_;
  FileServer& server_;
  ProcessInspector& processes_;
  FencePublisher& publisher_;
  StoreFence& store_fence_;

  std::mutex mutex_;
  MountFence fence_;
  std::vector<RevokedProcess> revoked_processes_;
  absl::flat_hash_map<uint64_t, Description> descriptions_;  ///< By file handle.
  absl::flat_hash_map<NodeId, absl::flat_hash_set<uint64_t>> file_handles_by_node_id_;
  absl::flat_hash_map<FileKey, absl::flat_hash_set<uint64_t>> file_handles_by_file_;
  /// The system calls in which a LOOKUP was pending at a loss.
  absl::flat_hash_map<pid_t, SystemCall> stale_call_by_thread_id_;
  size_t locker_count_ = 0;
  bool has_published_locker_ = false;
  bool is_report_scheduled_ = false;
};

}  // namespace rangefs::posix

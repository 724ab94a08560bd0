#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <linux/fuse.h>

#include <list>

#include "base/unique_fd.h"
#include "mount/coherence/page_invalidator.h"
#include "mount/fencing/lost_lock_table.h"
#include "mount/fuse/completion_group.h"
#include "mount/fuse/kernel_channel.h"
#include "mount/inodes/inode_table.h"

namespace rangefs::mount {

/// Refuses each change and each open for writing by a process that depends on a lost lock.
///
/// Also ends the locks of one process, as `rangefs admin revoke --pid` asks. They are released only
/// after it and its dependents can change nothing any more:
///
/// 1. Its requests fail with EIO until it exits, and so do everyone's requests on the open file
///    descriptions through which it has locked. Unlocks and closes still work.
/// 2. The files that they map for writing lose their cached pages, and get no new ones. All
/// mappings
///    of a file share its pages, so they all get SIGBUS. In the files that they could still map,
///    that applies to the mappings of read-write descriptors.
/// 3. Their changes in flight finish.
///
/// Thread-safe. See journal/design/mount/finding-a-hang.md.
class ProcessFence final : public RequestFilter {
 public:
  ProcessFence(InodeTable& inodes, PageInvalidator& invalidator)
      : inodes_(inodes), invalidator_(invalidator) {}

  /// Returns at once.
  void revoke_process(pid_t process_id);
  /// For a kLocksLost event.
  void handle_lost_file(const client::Event& event);
  LostLockTable& get_lost_locks() { return lost_locks_; }
  /// Whether the thread's pending request began before the loss of a lock on which it depends.
  [[nodiscard]] bool has_stale_request(pid_t thread_id);

  [[nodiscard]] bool admit_request(const fuse_in_header& header) override;
  [[nodiscard]] bool finish_request(uint64_t unique_id, const void* result) override;

  /// Call before requesting a lock through the open file description `file_handle`.
  void record_lock_request(uint64_t file_handle, const client::File& file, client::LockOwner owner);
  /// For a lock that was just granted. True means that it is being released, and the call must
  /// fail.
  [[nodiscard]] bool release_if_revoked(uint64_t file_handle, client::LockOwner owner);
  /// Whether the process has closed a descriptor of a description that is still open, and through
  /// which it has requested an OFD lock or a flock. Another process may then release that lock.
  [[nodiscard]] bool has_transferred_lock(pid_t process_id);
  [[nodiscard]] bool may_read_pages(const Inode& inode);

  /// Whether a write or another change of the file, during which the kernel keeps it locked, has
  /// been pending since before `time`.
  [[nodiscard]] bool has_change_before(fuse_ino_t node_id, TimePoint time);
  /// Calls `next` when the pending changes of the file have finished.
  void call_after_changes(fuse_ino_t node_id, std::function<void()> next);

 private:
  struct Fence {
    pid_t process_id = 0;
    UniqueFd process;  ///< A pidfd; closed once the process has exited.
    absl::flat_hash_set<uint64_t> file_handles;
    absl::flat_hash_set<ino_t> mapped_inode_numbers;
    std::vector<UniqueFd> dependents;  ///< The pidfds of those that are running.
    /// See `OpenFileList::begin_revocation`.
    std::vector<std::shared_ptr<Inode>> mappable_inodes;
    bool is_dropping_mappings = true;

    [[nodiscard]] bool has_thread(pid_t thread_id) const;
  };
  struct Locker {
    client::File file;
    absl::flat_hash_set<pid_t> requester_ids;  ///< Each `LockOwner::process_id` so far.
    pid_t process_id = 0;                      ///< Of the first request.
    TimePoint request_time;
    bool is_revoked = false;
    std::weak_ptr<CompletionGroup> release;  ///< Releases the owner's locks when it ends.
  };
  struct PendingChange {
    pid_t thread_id = 0;
    uint64_t file_handle = 0;
    fuse_ino_t node_id = 0;
    TimePoint start_time;
    std::vector<std::shared_ptr<CompletionGroup>> waiters;
    bool is_stale = false;
  };
  /// A step of a path's resolution, which a change may follow in the same system call.
  struct PendingLookup {
    pid_t thread_id = 0;
    bool returns_entry = false;
    bool is_stale = false;
  };

  bool drop_mappings(Fence& fence);
  void drop_pages(const std::shared_ptr<Inode>& inode, std::function<void(bool)> callback);
  /// These require `mutex_`.
  void remove_finished_fences();
  void mark_stale_requests();
  void forget_lockers(const fuse_in_header& header);

  InodeTable& inodes_;
  PageInvalidator& invalidator_;
  LostLockTable lost_locks_{invalidator_};
  std::mutex mutex_;
  std::list<Fence> fences_;
  /// By open file description and lock owner.
  absl::flat_hash_map<uint64_t, absl::flat_hash_map<uint64_t, Locker>> lockers_;
  /// The descriptions of `has_transferred_lock`, with their lockers.
  absl::flat_hash_set<std::pair<uint64_t, pid_t>> transferred_locks_;
  absl::flat_hash_map<uint64_t, PendingChange> pending_changes_;  ///< By request.
  absl::flat_hash_map<uint64_t, PendingLookup> pending_lookups_;
};

}  // namespace rangefs::mount

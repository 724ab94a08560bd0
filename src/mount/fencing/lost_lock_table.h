#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <mutex>

#include "mount/coherence/page_invalidator.h"
#include "mount/fencing/predecessor_fence.h"
#include "mount/process/process_tree.h"
#include "rangefs/client.h"

namespace rangefs::mount {

struct Inode;

/// The locks that have ended without their owners' consent and whose descriptors are still open,
/// and the processes that may depend on them:
///
/// - the process that requested the lock;
/// - each process that shares the lock's open file description;
/// - their descendants;
/// - each process that can be an orphaned descendant: see `may_be_orphan`.
///
/// /proc shows only the file of a descriptor. So a process is taken to share the description unless
/// others that it has opened or inherited account for its descriptors of that file. Thread-safe.
class LostLockTable {
 public:
  /// For the tasks that examine other processes. They can wait for an execve, whose FLUSH can need
  /// any other queue of the PageInvalidator.
  static constexpr uint64_t kQueueId = UINT64_MAX;

  explicit LostLockTable(PageInvalidator& invalidator) : invalidator_(invalidator) {}

  /// Of the mount. Call it before the first request.
  void set_device(dev_t device) { device_ = device; }
  /// Call it before the first request. See PredecessorFence.
  void set_predecessor(UniqueFd root) { predecessor_.emplace(std::move(root)); }
  /// After the last request: the device whose users the next mount must fence. That is this mount's
  /// if an open file has been used for a lock, and otherwise that of a predecessor's fence.
  [[nodiscard]] std::optional<dev_t> find_device_to_fence();

  void add_description(uint64_t file_handle, std::shared_ptr<Inode> inode, client::File file,
                       pid_t opener_id);
  void remove_description(uint64_t file_handle);
  /// The thread, whose POSIX lock owner is `owner_id`, has closed a descriptor.
  void record_close(uint64_t file_handle, uint64_t owner_id, pid_t thread_id);
  /// The process `locker_id` existed at `lock_time`.
  void add_lost_lock(uint64_t file_handle, uint64_t owner_id, pid_t locker_id, TimePoint lock_time);

  /// On the request loop, the thread must be waiting for a request other than FLUSH.
  [[nodiscard]] bool depends_on_lost_lock(pid_t thread_id);
  /// Whether one of the thread's descriptors of `inode` can be from before a revocation. The same
  /// precondition applies.
  [[nodiscard]] bool may_have_lost_descriptor(pid_t thread_id, const Inode& inode);
  /// The files that the process could map for writing. Not for the request loop.
  [[nodiscard]] std::vector<std::shared_ptr<Inode>> list_mappable_files(pid_t process_id);

 private:
  struct Description {
    std::shared_ptr<Inode> inode;
    client::File file;
    pid_t opener_id = 0;
    TimePoint open_time;
    std::vector<uint64_t> lost_lock_serials;

    /// Whether the first process of `ancestry` can have opened or inherited it.
    [[nodiscard]] bool may_belong_to(const std::vector<ProcessNode>& ancestry) const;
  };
  /// Of a locker and its description's opener, at the time of their first loss.
  struct Origin {
    absl::flat_hash_set<pid_t> process_ids;  ///< Theirs, and those of their ancestors.
    absl::flat_hash_set<std::string> cgroups;
  };
  struct LostLock {
    uint64_t file_handle = 0;
    uint64_t owner_id = 0;
    std::optional<pid_t> locker_id;  ///< Until it closes the descriptor.
    TimePoint lock_time;
    const Origin* origin = nullptr;
    TimePoint loss_time;
  };
  /// A process that does not depend on a lost lock cannot come to, so it is examined once for each.
  struct Dependencies {
    uint64_t last_examined_serial = 0;
    std::vector<uint64_t> serials;
    uint64_t close_count = 0;  ///< A close outdates a list of the process's descriptors.
  };
  using ProcessKey = std::pair<pid_t, TimePoint>;

  /// Examines each process that can have opened or inherited the description of a lost lock, so
  /// that its descendants inherit the result even if it sends no request. Not for the request loop.
  void examine_possible_sharers();
  /// These require `mutex_`.
  void examine_process(const std::vector<ProcessNode>& ancestry,
                       const std::vector<OpenDescriptor>& descriptors);
  [[nodiscard]] bool may_share_lost_lock(const ProcessNode& process) const;
  /// The first process of `ancestry` has `description_count` descriptions of the lock's file.
  [[nodiscard]] bool may_share_description(const std::vector<ProcessNode>& ancestry,
                                           const LostLock& lost, size_t description_count) const;
  /// /proc does not show a former parent. An orphan keeps its cgroup, and an ancestor adopts it:
  /// process 1, or a subreaper, which is taken to be in another session.
  [[nodiscard]] bool may_be_orphan(const std::vector<ProcessNode>& ancestry,
                                   const LostLock& lost) const;
  void schedule_examination();
  [[nodiscard]] bool has_lost_lock(Dependencies& dependencies) const;

  PageInvalidator& invalidator_;
  dev_t device_ = 0;
  std::optional<PredecessorFence> predecessor_;
  std::mutex mutex_;
  bool is_examination_scheduled_ = false;
  absl::flat_hash_map<uint64_t, Description> descriptions_;  // By file handle.
  std::map<uint64_t, LostLock> lost_locks_;                  // By serial.
  uint64_t last_serial_ = 0;
  absl::flat_hash_map<const Inode*, absl::flat_hash_set<uint64_t>> file_handles_by_inode_;
  std::map<std::pair<pid_t, pid_t>, Origin> origins_;  // By locker and opener.
  std::map<ProcessKey, Dependencies> dependencies_;
};

}  // namespace rangefs::mount

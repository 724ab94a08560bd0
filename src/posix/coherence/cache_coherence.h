#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <mutex>

#include "posix/coherence/kernel_cache.h"
#include "posix/coherence/page_invalidator.h"
#include "posix/coherence/store_fence.h"
#include "posix/files/open_handle.h"
#include "posix/platform/completion_group.h"
#include "posix/platform/file_server.h"
#include "posix/platform/process_inspector.h"

namespace rangefs::posix {

/// Keeps the kernel's copies of the sizes and pages of all open files current. A lock in one file
/// can guard any other, so each grant waits until the changes that the servers have reported are
/// applied. A round asks one replica group for its changed files and applies them. A grant in one
/// group needs no round in another while the mount has that one's change lease
/// (state/session/change_leases.h). Thread-safe.
class CacheCoherence {
 public:
  /// The kernel's size of a file whose group is unreachable. Larger than any file.
  static constexpr uint64_t kUnknownSize = uint64_t{1} << 62;

  CacheCoherence(Scheduler& scheduler, FileServer& server, ProcessInspector& processes,
                 KernelCache& kernel_cache, StoreFence& store_fence)
      : scheduler_(scheduler),
        server_(server),
        processes_(processes),
        kernel_cache_(kernel_cache),
        store_fence_(store_fence) {}

  /// Call before an open is sent, and pass the result to `add_handle`.
  [[nodiscard]] uint64_t begin_open() const { return unmatched_report_count_; }
  /// `size` is from the open's reply. `handle` must stay valid until it is removed.
  void add_handle(OpenHandle& handle, Inode& inode, uint64_t size, uint64_t open_token);
  void remove_handle(OpenHandle& handle, Inode& inode);
  /// If all handles of the open file `inode` are lost, removes them and returns true.
  [[nodiscard]] bool try_remove_lost_handles(const Inode& inode);
  /// The kernel's size of the open file `inode` is wrong. The next round corrects it.
  void mark_size_stale(Inode& inode);
  /// The same, and starts that round.
  void start_refresh(Inode& inode);
  /// Whether `sendfile` or a mapping can use the kernel's size of `inode`.
  [[nodiscard]] bool is_open_for_reading(const Inode& inode);
  /// Call after `KernelFileSize::record_write` for a change that the kernel takes to end at
  /// `end_offset`. It raises its size to that, although another client can have truncated the file
  /// since `Inode::watch_generation` was `generation`, at the request's arrival.
  void check_write_end(Inode& inode, uint64_t end_offset, uint64_t generation);
  /// Call for a request that is sent under the inode's lock. It extends `file` without data up to
  /// `gap_end_offset`, if that is past its end.
  void record_locked_request(Inode& inode, const client::File& file, uint64_t gap_end_offset);
  /// Call before each SETATTR is sent, and the other one before the reply to a truncation that has
  /// succeeded. That size supersedes all changes that were reported before its request, and the
  /// next SETATTR shows that the kernel has it.
  void begin_attribute_change(const Inode& inode, bool is_truncation);
  void record_truncation(const Inode& inode);

  /// Gives the kernel the current size and permissions of an open file, and drops its pages. Must
  /// be a task in that file's queue. `barrier_waiter` is kept until the earlier sizes no longer
  /// count as offsets of appends. If a truncation or fallocate makes the kernel ignore the size,
  /// `size_waiter` is kept until the kernel has it.
  bool refresh_file(Inode& inode, const std::shared_ptr<CompletionGroup>& barrier_waiter = nullptr,
                    const std::shared_ptr<CompletionGroup>& size_waiter = nullptr);
  /// Whether a grant must wait even though no other client can have held its lock.
  [[nodiscard]] bool has_pending_update();
  /// Whether all changes that the open file's server has reported are applied. False if it reports
  /// none.
  [[nodiscard]] bool are_pages_current(const Inode& inode);

  struct Opener {
    pid_t process_id = 0;
    TimePoint open_time;
  };
  [[nodiscard]] std::vector<Opener> list_read_write_openers(const Inode& inode);
  /// The file handles through which the holders of exclusive locks have locked. Request loop only.
  [[nodiscard]] std::vector<uint64_t> list_exclusive_lock_handles();

  struct Grant {
    std::shared_ptr<Inode> inode;
    pid_t locker_id = 0;
    pid_t opener_id = 0;  ///< Of the descriptor through which the lock was requested.
    bool may_have_unreported_size = false;  ///< The lock is local, and covers the end of the file.
    /// Runs, on any thread, each time that the grant begins to wait for another group's outage.
    std::function<void()> on_outage = [] {};
  };
  /// Calls `callback` once the kernel has all that the lock's earlier holders can have changed.
  /// Fails with EIO while the StoreFence is raised.
  void revalidate_files(const Grant& grant, StatusCallback callback);
  /// Call when the kernel caches a page. While it has any of a file that is not delegated, the
  /// replica group must keep answering, or its pages are dropped.
  void start_heartbeats(uint32_t group_index);
  /// For `ClientOptions::on_event`. A server that restarts forgets all watches.
  void handle_event(const client::Event& event);
  /// For `ClientOptions::on_files_changed`.
  void handle_notification(uint32_t group_index);

  /// Keep the result while pages of `inode` are written back. That can wait for another mount to
  /// drop its own pages of that file, and so for its write-back, which must therefore not wait for
  /// this mount.
  [[nodiscard]] std::shared_ptr<CompletionGroup> begin_write_back(const Inode& inode);

 private:
  using Completion = std::shared_ptr<CompletionGroup>;

  struct Waiter {
    Completion completion;
    bool is_in_other_group = false;  ///< The lock's group is not the round's.
    pid_t locker_id = 0;
    std::function<void()> on_outage;  ///< Set if `is_in_other_group`.
  };
  struct OpenFile {
    std::shared_ptr<Inode> inode;
    std::vector<const OpenHandle*> handles;  ///< Valid only in `Group::files`.
    pid_t opener_id = 0;                     ///< Of the latest open.
  };
  struct Update {
    OpenFile file;
    bool has_stale_size = false;
    bool has_stale_pages = false;
    Duration timeout = std::chrono::milliseconds{10};
    bool has_waiting_writer = false;
    bool keeps_locked_pages = false;  ///< See `find_current_locked_ranges`.
    uint64_t listed_size = 0;
    TimePoint creation_time{};  ///< Set when it starts to run.
  };
  /// Of a local truncation that began after an update.
  enum class TruncationState : uint8_t { kNone, kSent, kAnswered };
  /// Guarded by `mutex_`.
  struct RunningUpdate {
    const Update update;
    /// The round, or once the update is slow, the grants to the file's users.
    std::vector<Completion> waiters;
    bool is_finished = false;
    bool is_deferred = false;  ///< It will be applied again, after a truncation or fallocate.
    /// What programs can still see. An update can continue after both are false.
    bool is_size_stale = false;
    bool are_pages_stale = false;
    /// Wait only while it is stale, whichever process they belong to.
    std::vector<Waiter> stale_waiters{};
    bool is_awaiting_inode_lock = false;
    Duration first_attempt_duration{};
    bool is_monitored = false;
    bool has_started_raise = false;
    bool has_extra_refresh = false;              ///< One from `monitor_update` is pending.
    std::optional<uint64_t> bypassed_read_id{};  ///< Of the last drop from `monitor_update`.
    TruncationState truncation_state = TruncationState::kNone;
    std::vector<client::Range> kept_ranges{};  ///< Set before the first attempt.
  };
  using UpdatePointer = std::shared_ptr<RunningUpdate>;
  /// The open files of one replica group, and its rounds, of which one runs at a time.
  struct Group {
    std::list<OpenHandle*> handles;                    ///< Oldest first.
    absl::flat_hash_map<std::string, OpenFile> files;  ///< By filehandle.
    /// From `mark_size_stale`, each with its file's refresh count at that time.
    absl::flat_hash_map<std::string, uint64_t> stale_filehandles;
    /// From `invalidate_size`. The next round that gets an answer makes them stale.
    absl::flat_hash_set<std::string> unknown_size_filehandles;
    uint64_t notice_count = 0;  ///< The library's, at the start of the latest round.
    /// The library's lease serial at the start of the latest list that was applied, and of the
    /// running one. A first client ID has the lease without a list.
    std::optional<uint64_t> applied_lease_serial = 0;
    std::optional<uint64_t> listed_lease_serial;
    bool is_round_running = false;
    bool is_applying_stale_sizes = false;  ///< The running round has taken `stale_filehandles`.
    /// The running round spares only the locks from before it, so later grants wait for it.
    bool is_keeping_locked_pages = false;
    bool needs_round = false;  ///< Another one, after the running round.
    bool needs_list = false;   ///< The next round must ask the server.
    bool is_unreachable = false;
    bool has_heartbeats = false;
    bool has_waiting_writer = false;  ///< For the acknowledgement of the running round.
    uint64_t listed_serial = 0;
    std::vector<UpdatePointer>
        awaited_updates;          ///< Of the running round, if a writer waits for it.
    std::vector<Waiter> waiters;  ///< For the running round.
    std::vector<Waiter> next_waiters;
    std::deque<UpdatePointer> queued_updates;  ///< See `start_queued_updates`.
    size_t started_update_count = 0;
  };

  /// Whether another client can change the file without a recall.
  [[nodiscard]] bool is_shared(const OpenHandle& handle) const;
  /// Of the group, which has a handle. No value if its server reports no changes.
  [[nodiscard]] std::optional<uint64_t> get_notice_count(const Group& group) const {
    return server_.get_change_notice_count(group.handles.front()->file);
  }

  /// Whether the group, which has a handle, has changed no open file since its last applied list.
  [[nodiscard]] bool has_change_lease(const Group& group) const {
    return group.applied_lease_serial &&
           server_.get_change_lease_serial(group.handles.back()->file) ==
               group.applied_lease_serial;
  }
  /// If several groups have handles, starts a list in each one whose change lease the mount lacks.
  void renew_change_leases();

  /// Makes `make_waiter()` wait for a round if one is needed. Requires `mutex_`.
  void await_round(Group& group, bool needs_list, const auto& make_waiter);
  /// Keeps the waiter's grant until the group answers, if the locker can read one of its files, or
  /// one is open both for reading and in append mode.
  void await_unreachable_group(uint32_t group_index, const Waiter& waiter);
  /// If the file's group is unreachable and the file is open for reading, gives the kernel
  /// kUnknownSize, so that `sendfile` and mappings request their pages and wait for that group. An
  /// append would take that size as its file position, and so must fail.
  bool invalidate_size(Inode& inode);
  /// The change lease ends too. No lock then waits for a timeout to find the group unreachable.
  void handle_lease_expiry(uint32_t group_index);
  void start_round(uint32_t group_index);
  void apply_list(uint32_t group_index, const client::Result<client::ChangedFiles>& changed);
  void finish_round(uint32_t group_index, int error_number, bool is_complete, bool is_timed_out);
  /// Without its pages, a mapping waits for its replica group instead of showing old data.
  void drop_group_pages(uint32_t group_index, const Completion& completion);
  void schedule_heartbeat(uint32_t group_index, TimePoint previous_send_time);
  void send_heartbeat(uint32_t group_index, std::optional<TimePoint> deadline);
  void release_writers_during_write_back(uint32_t group_index);
  /// An update waits for its group, and a mapped file's also for its pages in flight, which can
  /// wait for another client. After a timeout it is slow: it no longer holds `completion`, and
  /// grants wait for it in `await_slow_updates`. Returns null if nothing is stale.
  UpdatePointer update_kernel(Update update, const Completion& completion);
  /// Each running update takes two threads, so those of files without pages wait in a queue.
  void start_queued_updates(uint32_t group_index);
  /// Applies the update, and again after each call that prevents or can undo it.
  void start_attempt(const UpdatePointer& running, int deferral_count, bool is_applied,
                     const std::function<void()>& on_first_result = nullptr);
  /// A `KernelCache::LockedAction`, during which no truncation or fallocate can begin.
  void apply_under_inode_lock(const UpdatePointer& running, const std::function<void()>& unlock);
  /// A task in the file's queue. `is_deferred` is for `KernelCache::refresh_size`. If
  /// `is_lasting`, no earlier call can undo the refresh.
  bool apply_update(const UpdatePointer& running, bool* is_deferred, bool is_lasting);
  /// Call after a refresh. Waits for the inode's lock, which ends every append that has an earlier
  /// size as its offset. Until then a write with unknown flags at such a size fails, so `waiter`
  /// and the grants to the file's users wait too, for a bounded time.
  void start_barrier(Inode& inode, const Completion& waiter = nullptr);
  void mark_update_slow(const UpdatePointer& running);
  void finish_update(const UpdatePointer& running, bool is_done);
  /// Call after an update that ran under the inode's lock from `start_time`. No call can undo it,
  /// so it serves all earlier updates, which can arrive faster than each could get that lock.
  void finish_slow_updates(const Inode& inode, TimePoint start_time);
  /// The updates of the size of `inode` that are slow or that a writer awaits. Requires `mutex_`.
  [[nodiscard]] std::vector<UpdatePointer> list_size_updates(const Inode& inode);
  [[nodiscard]] bool is_update_finished(const UpdatePointer& running);
  /// Any process can rely on a lock, so its grant waits while a slow update is stale. It waits for
  /// the rest of those updates, and for barriers, only if the locker uses their files.
  void await_slow_updates(const Grant& grant, int error_number, StatusCallback callback);
  void await_used_files(pid_t locker_id, std::vector<UpdatePointer> updates,
                        StatusCallback callback);
  /// Whether `waiter` must wait for the update. Requires `mutex_`.
  [[nodiscard]] bool is_stale_for(const RunningUpdate& running, const Waiter& waiter);
  /// Applies `change` to the update under `mutex_`, and releases those that need no longer wait.
  void record_progress(const UpdatePointer& running, const std::function<void()>& change);
  /// Until the update has finished, applies what it can without waiting for blocked calls.
  void start_monitoring(const UpdatePointer& running);
  void monitor_update(const UpdatePointer& running);
  /// For an update whose writer must not wait for a local truncation, fallocate or copy. Gives the
  /// kernel the size if it has grown, and then makes the update slow.
  void raise_size_beside_resize(const UpdatePointer& running);
  /// For an update whose refresh can be waiting for a page read, or for a task that does.
  void confirm_size_beside_reads(const UpdatePointer& running);
  /// For a server that reports no changes.
  void compare_attributes(const OpenFile& file, const Completion& completion);

  Scheduler& scheduler_;
  FileServer& server_;
  ProcessInspector& processes_;
  KernelCache& kernel_cache_;
  PageInvalidator invalidator_{scheduler_, kernel_cache_};
  StoreFence& store_fence_;
  /// Of files that were not open. An open of such a file may have been in flight.
  std::atomic<uint64_t> unmatched_report_count_ = 0;
  std::atomic<uint64_t> last_queue_serial_ = 0;
  std::mutex mutex_;
  std::map<uint32_t, Group> groups_;
  absl::flat_hash_map<NodeId, size_t> write_back_counts_;
  /// The running updates that have timed out, and the barriers.
  absl::flat_hash_set<UpdatePointer> slow_updates_;
};

}  // namespace rangefs::posix

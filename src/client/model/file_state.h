#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <list>
#include <map>

#include "client/cache/file_cache.h"
#include "client/cache/scan_detector.h"
#include "client/model/file_delegation.h"
#include "client/model/local_locks.h"
#include "client/model/location.h"
#include "client/model/piggyback_queue.h"
#include "client/model/prefetch_state.h"
#include "client/model/range_state.h"
#include "client/model/shared_state.h"
#include "client/session/combined_requests.h"
#include "client/session/session.h"

namespace rangefs::client {

class LockOperation;
class LockUndo;
using LockOperationList = std::list<std::shared_ptr<LockOperation>>;

/// A lock owner that the server knows, or is being told about.
struct OwnerState {
  std::string name;
  std::optional<nfs::Stateid> stateid;
  /// Of the owner's operations that are with the session. Overlapping ones are never in flight
  /// together, so replies cannot be applied in a different order than the server's.
  absl::btree_map<uint64_t, uint64_t> busy_ranges;  ///< First offset by last offset.
};

/// See locking/wait_groups.cpp.
struct WaitGroups {
  using Key = std::tuple<uint64_t, uint64_t, LockKind>;
  struct Group {
    size_t active_count = 0;
    LockOperationList deferred;
  };

  std::map<Key, Group> groups;
  std::map<OwnerId, LockOperationList::iterator> deferred_calls;
};

/// Writes that the server acknowledged but could lose in a crash (RFC 8881 section 18.32.3). They
/// exist only in bytes that are delegated exclusively, so a resend cannot undo another client's
/// change.
struct UncommittedWrites {
  struct Extent {
    uint64_t offset = 0;
    std::string data;
    uint64_t serial = 0;  ///< Of the write, in order of acknowledgement.
  };
  struct Waiter {
    uint64_t last_serial = 0;
    std::function<void()> action;
  };

  [[nodiscard]] bool is_clean() const { return extents.empty() && !is_commit_pending; }

  absl::btree_map<uint64_t, Extent> extents;  ///< Disjoint, by end offset.
  size_t byte_count = 0;
  uint64_t last_serial = 0;
  std::optional<nfs::Verifier> verifier;
  bool has_verifier_changed = false;
  std::vector<Waiter> waiters;
  bool is_commit_pending = false;
  TimerQueue::Key commit_timer;
  /// Set while the extents are sent again: the bytes below it have been.
  std::optional<uint64_t> resend_offset;
  size_t write_in_flight_count = 0;
  std::vector<LockRange> unstable_ranges;                 ///< Of the unstable writes in flight.
  std::vector<std::shared_ptr<Request>> deferred_writes;  ///< See `defer_overlapping_write`.
  std::optional<LockRange> stable_span;                   ///< Covers the stable writes in flight.
  size_t overriding_change_count = 0;                     ///< See `keep_writes_stable`.
  std::vector<std::function<void()>> drain_waiters;       ///< Until no unstable write is in flight.
  std::shared_ptr<Request> waiting_resend;                ///< Until no write is in flight.
  /// The file's attributes after the latest of the writes, if the server has the extensions.
  nfs::BeginResendArgs version;
  bool is_version_known = true;
};

struct ReadAhead {
  /// A READ in flight, and the reads that wait for it.
  struct Fetch {
    uint64_t offset = 0;
    uint64_t end = 0;
    std::vector<std::function<void()>> waiters;
  };

  ScanDetector detector;
  std::list<Fetch> fetches;
  uint64_t end_offset = 0;  ///< Of the bytes that have been requested, or were found in the cache.
  /// A scan's read that ends above it leaves the fast path, to request more.
  std::atomic<uint64_t> trigger_offset{0};
};

/// The client's state for one open file, shared by all its opens. The server sees one open-owner.
struct FileState : std::enable_shared_from_this<FileState> {
  explicit FileState(CoreState& core);

  [[nodiscard]] bool has_lock_operations() const {
    return !lock_operations.empty() || !submitted_lock_operations.empty();
  }

  /// Whether the server has an open of the file in `epoch`, at least for reading.
  [[nodiscard]] bool has_open_in(uint64_t epoch) const {
    return open_epoch == epoch || read_open_epoch == epoch;
  }

  std::string handle;
  /// Names the open-owner and is part of each lock owner's name, so that state that is being
  /// closed never merges with the state of a later open of the same file.
  uint64_t serial = 0;
  /// Of the latest open that widened `share_access`. Used for calls that no caller is behind.
  EncodedCredentials credentials;
  uint32_t share_access = 0;
  /// All stateids have seqid 0, which means the current one (RFC 8881 section 8.2.2).
  nfs::Stateid open_stateid;
  uint64_t open_epoch = 0;  ///< In which the server has the open with all of `share_access`.
  std::optional<uint64_t> read_open_epoch;  ///< In which a reopen has got read access first.
  std::optional<size_t> location_hash;      ///< Of the path of the latest open.
  size_t reopen_count = 0;  ///< Pending requests to open the file again after a revocation.
  bool server_notifies_waiters = false;

  size_t open_count = 0;
  size_t reader_count = 0;  ///< Of those opens.
  size_t writer_count = 0;
  /// The same counts for each caller that has an open.
  struct Opener {
    EncodedCredentials credentials;
    size_t reader_count = 0;
    size_t writer_count = 0;
    size_t read_only_count = 0;  ///< The readers that are not writers too.
  };
  std::vector<Opener> openers;
  TimePoint last_release_time = TimePoint::min();  ///< As in CoreState.
  bool holds_fence = false;                        ///< Its opens are holders of the WriteFence.
  size_t pending_request_count = 0;  ///< Requests other than lock operations that need the open.
  std::vector<Callback<void>> close_callbacks;
  bool has_had_server_locks = false;
  bool has_committed_for_close = false;  ///< The client's writes, since the latest `close`.
  bool needs_advance = false;

  FileDelegation delegation;
  RangeState ranges;
  ScanState scans;
  uint64_t validated_change = 0;  ///< See delegation/revalidation.h. 0 if unknown.

  LocalLocks locks;
  absl::btree_map<OwnerId, OwnerState> owners;
  /// Owners that are done with the file. Its next lock call frees their stateids, unless the CLOSE
  /// does so first. Until then the fast path is off, since another process can reuse their IDs.
  std::vector<OwnerId> finished_owners;
  /// Operations that are not with the session, in order of arrival.
  LockOperationList lock_operations;
  /// The others. They are kept apart so that scheduling does not visit them.
  LockOperationList submitted_lock_operations;
  WaitGroups wait_groups;
  size_t submitted_release_count = 0;
  /// Unlocks that have reported success, and will split a lock of the table.
  size_t pending_split_count = 0;
  bool is_waiting_for_lease = false;
  /// They must learn of every later lock call, so the fast path is off while one exists.
  std::vector<std::weak_ptr<LockUndo>> lock_undos;

  UncommittedWrites uncommitted;
  FileCache cache;
  /// From the reply that granted the delegation, with the cache's version then, until it is active.
  std::optional<std::pair<FileCache::VersionedAttributes, uint64_t>> granted_attributes;
  ReadAhead read_ahead;
  std::optional<LeasedRecord> leased_record;

  /// Set once the file has left `CoreState::files`: the result of every later call.
  std::optional<Error> final_error;

  /// Any thread may read these.
  const Lease& lease;
  const ChangeNotices& change_notices;
  const std::atomic<TimePoint>& foreign_deadline;
  const std::atomic<size_t>& indirectly_guarded_count;
  std::atomic<bool>& is_client_halted;
  std::atomic<bool> is_delegated{false};
  std::atomic<bool> is_lost{false};
  std::atomic<uint64_t> delegation_serial{0};
  std::atomic<TimePoint> final_deadline{TimePoint::max()};
};

using FileReference = std::shared_ptr<FileState>;

struct OpenInstance {
  FileReference file;
  Node node;
  uint32_t share_access = 0;
  EncodedCredentials credentials;
  OwnerId private_owner{};
  std::atomic<bool> is_closed{false};

  [[nodiscard]] OwnerId resolve_owner(LockOwner owner) const {
    return owner.id == 0 ? private_owner : OwnerId{owner.id};
  }
};

/// Keeps the server's open of a file while a request needs it.
class FilePin {
 public:
  FilePin() = default;
  FilePin(CoreState& core, FileReference file);
  /// Must be called before destruction, unless the whole core is being destroyed.
  void release();
  [[nodiscard]] FileState* get() const { return file_.get(); }
  FileState* operator->() const { return file_.get(); }
  FileState& operator*() const { return *file_; }

 private:
  CoreState* core_ = nullptr;
  FileReference file_;
};

/// The timeout and the cancellation of one call.
class Interruption {
 public:
  /// Calls `interrupt` when `id` is cancelled or a positive `timeout` elapses, until `disarm`.
  void arm(CoreState& core, RequestId id, Timeout timeout,
           const std::function<void(Error)>& interrupt);
  void disarm(CoreState& core);
  [[nodiscard]] static bool is_needed(RequestId id, Timeout timeout) {
    return id != RequestId{} || (timeout > kNoWait && timeout != kWaitForever);
  }

 private:
  RequestId id_{};
  TimerQueue::Key timer_;
};

/// Everything behind ClientCore. Functions that change a file call `schedule_advance`, and
/// `run_pending_work` ends each call of the core, so that no state machine is reentered.
struct CoreState : CoreContext, SessionListener {
  CoreState(CoreOptions core_options, CoreEffects& core_effects);
  ~CoreState() override;

  /// Runs `action`, and then, unless a call of this core is in progress, the work that it causes.
  void execute(TimePoint time, absl::FunctionRef<void(CoreState&)> action);
  void schedule_advance(FileState& file);
  void run_pending_work();
  /// Returns the live state for `handle`, or null.
  [[nodiscard]] FileState* find_file(std::string_view handle) const;
  [[nodiscard]] std::vector<FileReference> list_files() const;
  /// Keeps `location_hashes` up to date.
  void set_location_hash(FileState& file, std::optional<size_t> hash);
  /// False while the client's locks in another group may be lost, which would end a new lock too.
  [[nodiscard]] bool are_other_leases_valid() const { return now < foreign_deadline.load(); }
  /// True while no other client can have changed `file`, so that its cache is exact.
  [[nodiscard]] bool may_cache(const FileState& file) const {
    return file.is_delegated && session.is_lease_valid();
  }
  /// The same for the data of `range`.
  [[nodiscard]] bool may_cache(const FileState& file, LockRange range) const {
    return file.locks.get_delegated_bytes().get_authority(range) != Authority::kNone &&
           session.is_lease_valid();
  }

  /// Starts whatever work the state of `file` now permits.
  virtual void advance_file(FileState& file) = 0;
  /// Ends `file` because the server revoked or refused its state, and reports the loss.
  virtual void lose_file(FileState& file, nfs::Status status) = 0;
  [[nodiscard]] bool has_open_files() const override { return !files.empty(); }
  [[nodiscard]] TimePoint get_write_deadline() override;
  [[nodiscard]] bool has_change_window() const override {
    return options.verify_process_exit && !options.serves_other_processes &&
           !shared->has_unbounded_changes;
  }
  void end_change_window() override {
    shared->has_unbounded_changes = true;
    effects.record_unbounded_changes();
  }
  void end_other_change_leases(bool renews_leases) override;
  void handle_restored_lease() override { shared->has_unreported_restoration = true; }

  const std::shared_ptr<SharedState> shared;
  /// The files with an unstable write, acknowledged or in flight, by serial.
  absl::btree_map<uint64_t, FileState*> unstable_files;
  Session session;
  PiggybackQueue piggyback_queue;
  RequestBatcher upgrade_batcher{*this, session, {}};
  RequestBatcher close_batcher;
  /// Closes of files in quick succession, with no open between them.
  struct CloseRun {
    size_t length = 0;
    size_t remaining_file_count = 0;
    TimePoint last_time;
  } close_run;
  absl::btree_map<std::string, FileReference> files;
  absl::btree_multiset<size_t> location_hashes;  ///< Of those files.
  std::vector<FileReference> files_to_advance;
  absl::flat_hash_map<RequestId, std::function<void(Error)>> cancellable_requests;
  bool is_executing = false;
  uint64_t next_serial = 1;
  size_t resending_file_count = 0;
  /// Requests that must not see or change a file before its resend is complete.
  std::vector<std::shared_ptr<Request>> blocked_requests;
  /// Counts this client's links, removals and renames, which change attributes without a recall.
  uint64_t namespace_version = 0;
  size_t reserved_lock_count = 0;      ///< At least the sum of the files' lock quotas.
  size_t transferred_owner_count = 0;  ///< Since the latest `free_idle_owners`.
  TimePoint range_check_time;          ///< The latest deadline of an idle check.
  uint64_t unread_record_count = 0;    ///< Server locks since a leased record was last read.
  bool server_supports_want_delegation = true;
  /// Of the latest unlock or close that dropped a lock, apart from those of the fast path, which
  /// all precede the lease deadline. A lock that was held past the deadline may have been lost.
  TimePoint last_release_time = TimePoint::min();
  /// Past `deadline` the core grants nothing, so the search for a file with locks is repeated only
  /// once that `file` has none. It is null if the search has found none.
  struct LockSearch {
    std::optional<TimePoint> deadline;
    FileReference file;
  };
  mutable LockSearch lock_search;
  /// From then on this core may find that it has lost a lock, which ends the other cores' locks
  /// too.
  TimePoint fencing_deadline = TimePoint::max();
  /// The earliest `fencing_deadline` of the other cores. Any thread may read it.
  std::atomic<TimePoint> foreign_deadline{TimePoint::max()};
  size_t unbounded_wait_count = 0;
  TimerQueue::Key lock_wait_timer;  ///< Set while there is such a wait.
  /// Calls that only a timer completes. An abort fails them.
  std::vector<std::shared_ptr<Callback<void>>> polled_calls;
  /// No request that this core has sent with a deadline can change data afterwards.
  TimePoint latest_write_deadline;
  bool is_group_use_recorded = false;
  /// Delegations returned without having been seen, in case their grant is still in flight.
  std::deque<nfs::Stateid> unknown_delegations;
  /// Set by shutdown and abort: the result of every later call.
  std::optional<Error> final_error;
};

/// `stateid` with seqid 0.
[[nodiscard]] inline nfs::Stateid make_unversioned(nfs::Stateid stateid) {
  stateid.seqid = 0;
  return stateid;
}

/// Calls `callback` unless it has been called, and leaves it empty.
template <typename T>
void complete_once(Callback<T>& callback, std::type_identity_t<Result<T>> result) {
  if (callback) std::exchange(callback, nullptr)(std::move(result));
}

/// Fails unless `open` is usable and has all of `share_access`.
[[nodiscard]] Result<void> check_open(const CoreState& core, const OpenInstance& open,
                                      uint32_t share_access = 0);

/// Converts the failure of a call that used a stateid of `file`, losing the file if it is revoked.
[[nodiscard]] Error handle_file_status(CoreState& core, FileState& file, nfs::Status status);

}  // namespace rangefs::client

#pragma once

#include <absl/container/btree_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/file_security.h"
#include "locks/lock_table.h"
#include "locks/yield_policy.h"
#include "state/model/client_state.h"
#include "state/model/delegation_table.h"
#include "state/model/stale_pages.h"

namespace rangefs {

struct Compound;

struct OpenState {
  StateVersion version;
  uint32_t access = 0;
  uint32_t deny = 0;
  std::string owner;
  absl::btree_map<OwnerId, uint64_t> lock_serials;
  bool may_resend_writes = false;  ///< See state/linux_compat/resend_window.h.
};

struct LockState {
  StateVersion version;
  uint64_t open_serial = 0;
  OwnerId owner_id{};
  std::string_view owner_name;  ///< Of the LockOwner.
};

/// Running counts of a file's locks at the server, and of its unlocked writes, which are exclusive.
struct AccessCounts {
  uint32_t shared = 0;
  uint32_t exclusive = 0;
};

/// See state/recovery/bounds_updates.h.
struct BoundsState {
  ReclaimBounds bounds;      ///< As in `Client::files`.
  LogPosition position = 0;  ///< Of the latest widening.
  LeaseTime trim_time = kNever;
  LeaseTime last_lock_time = LeaseTime::min();
  bool is_retained = false;    ///< No unlock shrinks them before `trim_time`.
  bool was_delegated = false;  ///< More than a scan window, since they last shrank.
  bool is_pinned = false;      ///< They never shrink, unless the client is the library.
};

/// One client's state on one file. The client's recovery record names the file while it exists.
struct Holder {
  std::shared_ptr<Client> client;
  absl::btree_map<uint64_t, LockState> lock_states;
  absl::btree_map<uint64_t, OpenState> opens;
  absl::btree_map<std::string, uint64_t> open_serials;
  absl::btree_map<std::string, OwnerId> lock_owner_ids;
  LogPosition record_position = 0;
  BoundsState bounds_state;
  bool is_watching_size = false;  ///< From the first WATCH_DATA on.
  bool is_watching = false;       ///< From WATCH_DATA until another client changes the data.
  uint64_t triggered_serial = 0;  ///< Of that change, while it may be unacknowledged.
  uint64_t range_sequence = 0;    ///< The highest of the client's range operations on the file.
  /// The part of the file's counts that is the client's own, or has been reported to it.
  std::optional<AccessCounts> known_access_counts;
  std::unique_ptr<LockTable> superseded_ranges;  ///< See state/linux_compat/resend_window.h.
  uint32_t recorded_access = 0;                  ///< The kShare* bits that the client may reclaim.
  uint32_t uid = 0;                              ///< Of the latest open, for administrators.
};

/// One byte-range map, shared by all the owner's lock stateids (RFC 8881 section 9.5).
struct LockOwner {
  Holder* holder = nullptr;
  std::string name;
  size_t stateid_count = 0;
  std::optional<uint32_t> uid;  ///< Of the LOCK that created the owner.

  [[nodiscard]] LockOwnerIdentity get_identity() const {
    return {holder->client->name, uid.value_or(holder->uid), name};
  }
};

/// A blocking lock request. It keeps its position between the client's polls.
struct LockWaiter {
  std::shared_ptr<Client> client;
  std::string owner;
  LockRange range;
  LockKind kind = LockKind::kShared;
  TimePoint start_time;
  LeaseTime start_lease_time{};
  YieldPolicy yield_policy;
  LeaseTime priority_end{};  ///< Until then later waiters yield to it.
  LeaseTime expiry{};
  bool is_notified = false;
  /// Denied, and not yet asked whether it still waits. It keeps its priority until it has been.
  bool awaits_probe = false;
  bool is_notified_of_expiry = false;  ///< Of the lease of a client that blocks it.
  std::shared_ptr<Compound> parked_compound;
  uint32_t uid = 0;
};

/// A wait outside the lock queue: for a recall or the grace period, or for a lock inside a client.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct FileWait {
  std::shared_ptr<Client> client;
  uint32_t uid = 0;
  std::string process;
  WaitCause cause = WaitCause::kRecall;
  FileUse use = FileUse::kMetadata;
  LockRange range;
  size_t data_hash = 0;
  TimePoint start_time;
  LeaseTime call_start_time = kNever;  ///< See `Compound`.
  std::optional<WaitKind> kind;        ///< How the wait is counted, if at all.
  const Compound* compound = nullptr;  ///< While it is parked.
  /// Client serials of the delegations that the compound was parked for. It is woken once none of
  /// them conflicts.
  boost::container::small_vector<uint64_t, 1> blocker_serials;
  // Otherwise the client was last heard at `last_time`, and has given up at `expiry`.
  TimePoint last_time;
  LeaseTime expiry = kNever;
  std::string holding_owner;  ///< For a wait inside a client.
};

/// The path by which client rules apply to a file that has lost its last name.
struct LastPath {
  std::string path;
  bool is_stored = false;
};

/// See state/session/advance_records.h.
struct AdvanceRecord {
  std::shared_ptr<Client> client;
  uint32_t access = 0;
  LogPosition position = 0;
};

/// A client with a wildcard record may have had the file open before the restart. See
/// state/recovery/wildcard_records.h.
struct WildcardCoverage {
  FileSecurity permissions;    ///< At the restart.
  bool may_have_locks = true;  ///< Counts in `FileState::grace_count`.
};

/// See state/arbitration/record_leases.h.
struct RecordLease {
  OwnerId owner{};
  LockRange range;
  TimePoint expiry;
};

/// See state/arbitration/durable_attributes.h.
struct Overwrite {
  LogPosition position = 0;
  LogPosition previous_change = 0;
  WriteTimes previous_times;
  uint64_t previous_space_used = 0;
};

/// The locking state of one file. Exists only while it is needed. All fields are guarded by
/// `mutex`.
struct FileState {
  FileId id = 0;
  uint64_t generation = 0;  ///< Set while there are holders, for the filehandle.
  std::mutex mutex;
  bool is_removed = false;            ///< From the file table: look the file up again.
  bool is_listed_with_waits = false;  ///< In the file table.
  bool is_orphan = false;
  bool is_exempt_from_quotas = false;   ///< An orphan that no client has open or may reclaim.
  bool has_restore_mark = false;        ///< See state/recovery/restore_marks.h.
  std::unique_ptr<LastPath> last_path;  ///< Only of an orphan.

  /// By client serial. The inline entries save a cache miss on each request.
  boost::container::small_flat_map<uint64_t, std::unique_ptr<Holder>, 2> holders;
  std::optional<AdvanceRecord> advance_record;  ///< Only while there is no holder.
  /// Of the last entry in a recovery record that was erased.
  LogPosition release_position = 0;
  LogPosition attribute_position = 0;        ///< Of the last SETATTR.
  std::weak_ptr<PendingEntry> unsent_entry;  ///< See state/delegation/witnessed_opens.h.
  /// All changes of the file after `unstable_start_position`, and up to `unstable_end_position`,
  /// are unstable writes of this client. 0 if the last change of the data was stable.
  uint64_t unstable_client_serial = 0;
  LogPosition unstable_start_position = 0;
  LogPosition unstable_end_position = 0;
  std::vector<Overwrite>
      overwrites;  ///< In log order. The next one removes those that are durable.
  /// Until `append_deadline`, appends wait for the next part of this client's. 0 if there is none.
  uint64_t appending_client_serial = 0;
  LeaseTime append_deadline{};
  size_t writing_open_count = 0;
  size_t denying_open_count = 0;
  /// Unresolved Recovery objects that name this file, `coverage`, and `resend_grace_count`.
  size_t grace_count = 0;
  std::vector<ReclaimBounds> grace_bounds;  ///< Of those references, except the default ones.
  size_t resend_grace_count = 0;            ///< See state/recovery/resend_grace.h.
  std::optional<WildcardCoverage> coverage;

  LockTable locks;
  std::map<OwnerId, LockOwner> lock_owners;
  uint64_t last_owner_id = 0;
  std::list<LockWaiter> lock_waiters;
  /// By client serial and owner.
  absl::btree_multimap<std::pair<uint64_t, std::string_view>, std::list<LockWaiter>::iterator>
      lock_waiter_index;
  std::vector<RecordLease> record_leases;
  uint64_t lock_request_count = 0;
  uint64_t lock_conflict_count = 0;

  DelegationTable delegations;
  AccessCounts access_counts;
  /// A mount sends its LOCK after the OPEN that caused a handoff. Ranges granted in between would
  /// cost a second callback, so none are until that client has locked, or until this time.
  LeaseTime first_lock_deadline{};
  uint64_t first_lock_client_serial = 0;
  std::unique_ptr<StalePageGuard> stale_pages;  ///< From the last return by a caching client.
  std::vector<std::shared_ptr<Compound>> parked_compounds;  ///< For a recall or the grace period.
  std::vector<FileWait> waits;
  LeaseTime contention_time = LeaseTime::min();
  Duration holdoff{};
  /// By client serial: until when a client that was told to retry keeps others from being
  /// delegated the file. Serial 0 is the administrator.
  absl::btree_map<uint64_t, LeaseTime> reservations;
  /// Owned by the queued writes that have waited for a recall or a record lease. It keeps every
  /// client from being granted their bytes again before their turn.
  std::weak_ptr<void> write_reservation;

  LeaseTime timer_deadline = kNever;

  [[nodiscard]] Holder* find_holder(const Client& client) const {
    const auto iterator = holders.find(client.serial);
    return iterator == holders.end() ? nullptr : iterator->second.get();
  }
  /// Whether `client` has the write delegation.
  [[nodiscard]] bool is_delegated_to(const Client& client) const {
    return delegations.get_writer() != nullptr && delegations.get_writer()->client == &client;
  }
  /// `holder` is null for a client without state.
  void count_access(Holder* holder, LockKind kind) {
    const auto count = kind == LockKind::kShared ? &AccessCounts::shared : &AccessCounts::exclusive;
    if (holder != nullptr) {
      if (!holder->known_access_counts) holder->known_access_counts = access_counts;
      ++(*holder->known_access_counts.*count);
    }
    ++(access_counts.*count);
  }
  /// The other clients' accesses since the last call that conflict with a delegation of `kind`.
  uint32_t take_foreign_access_count(Holder& holder, LockKind kind) const {
    const AccessCounts known =
        std::exchange(holder.known_access_counts, access_counts).value_or(access_counts);
    return access_counts.exclusive - known.exclusive +
           (kind == LockKind::kExclusive ? access_counts.shared - known.shared : 0);
  }
  /// Whether quotas count the file once it has no name: a client has it open or may reclaim it.
  [[nodiscard]] bool is_charged_as_orphan() const {
    return !holders.empty() || grace_count > 0 || coverage;
  }
  [[nodiscard]] bool has_waits() const { return !waits.empty() || !lock_waiters.empty(); }
  [[nodiscard]] bool is_idle() const {
    return holders.empty() && !advance_record && grace_count == 0 && !coverage &&
           parked_compounds.empty() && lock_waiters.empty() && reservations.empty() &&
           waits.empty() && (!has_restore_mark || is_orphan);
  }
};

}  // namespace rangefs

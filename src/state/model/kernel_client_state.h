#pragma once

#include <array>
#include <atomic>
#include <boost/container/flat_set.hpp>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "locks/lock_types.h"
#include "state/model/timer_queue.h"
#include "storage/store_types.h"

namespace rangefs {

struct Callback;
class Connection;

struct WrittenBytes {
  FileId file_id = 0;
  LockRange range;
};

/// The requests of one Linux client that make the same change. See
/// state/linux_compat/pending_changes.h.
struct PendingChange {
  LeaseTime start_time{};                         ///< Of the first attempt.
  LeaseTime retry_reply_time = LeaseTime::min();  ///< Of the latest reply that causes a retry.
  /// Since then, the longest time for which Linux can pause before a retry. 0 for a WRITE.
  Duration retry_pause{};
  uint32_t executing_count = 0;
  uint32_t awaited_retry_count = 0;
  uint32_t refused_retry_count = 0;           ///< Retries that were overdue, and so must fail.
  uint32_t unacknowledged_refusal_count = 0;  ///< See KernelClientState::refusals.
  std::optional<WrittenBytes> written_bytes;  ///< Of a WRITE.
  bool is_superseded = false;  ///< Another request has changed those bytes since `start_time`.
  bool is_stored = false;      ///< It has a PendingChangeRow.
};

/// A reply that refuses an overdue or superseded change.
struct ChangeRefusal {
  uint64_t key = 0;
  bool has_used_first_slot = false;  ///< A request has arrived on slot 0 since.
};

/// An executing operation that counts in a PendingChange.
struct ChangeAttempt {
  uint64_t key = 0;
  bool survives_its_program = false;  ///< Linux retries it even after its program is killed.
  bool has_growing_pauses = false;    ///< Linux doubles the pause before each retry.
  bool has_live_program = false;      ///< It is a retry that only a live program sends.
};

/// See state/linux_compat/resend_window.h.
struct ResendWindow {
  std::atomic<bool> is_open = false;  ///< May be read without the client's mutex.
  bool has_admitted_lock = false;
  LeaseTime start_time = kNever;  ///< Of RECLAIM_COMPLETE.
  /// When it became certain that every request from before the recovery had arrived.
  LeaseTime drain_time = kNever;
  uint32_t request_count = 0;
  uint32_t idle_request_count = 0;
  std::set<uint64_t> postponed_lock_keys;
};

/// See state/linux_compat/arrival_order.h.
struct ArrivalOrder {
  uint64_t request_count = 0;
  std::array<uint32_t, 2> highest_counters{};  ///< The highest xid, in each byte order.
  /// By missing xid: the `request_count` of the first request that overtook it.
  std::map<uint32_t, uint64_t> gaps;
  /// By slot that may have gone to a queued request which has yet to arrive: the `request_count`
  /// of the report of a full table. Empty for the other slots.
  std::vector<std::optional<uint64_t>> reassigned_slots;
  /// By a hash of a postponed operation: the `request_count` up to which it waits for both.
  std::map<uint64_t, uint64_t> barriers;
  /// By the key of a change whose SEQUENCE has failed: its xid, which stays a gap until the retry.
  std::multimap<uint64_t, uint32_t> refused_xids;
  std::vector<std::weak_ptr<Connection>> connections;  ///< In the order of their first requests.
  bool alternates_connections = false;                 ///< It has used one again after a newer one.
};

/// See state/linux_compat/io_throttle.h.
struct IoThrottle {
  LeaseTime start_time = kNever;                ///< Of the wait for an empty queue.
  std::map<uint64_t, FileId> delayed_requests;  ///< By a hash of the request.
};

using SlotIdSet = boost::container::flat_set<uint32_t>;

/// See state/linux_compat/queue_drain.h.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a flat_set allocates nothing.
struct QueueDrain {
  enum class Step : uint8_t { kProbing, kQueued, kInTransit, kPending, kReplying, kDrained };

  uint64_t serial = 0;  ///< It serves the requests for a drain up to this one.
  /// Of its start, of the end of kPending, or of the latest request that is no lone SEQUENCE.
  LeaseTime progress_time{};
  Step step = Step::kProbing;
  std::shared_ptr<Callback> probe;  ///< The unanswered one.
  SlotIdSet used_slot_ids;          ///< In this step.
  SlotIdSet awaited_slot_ids;
  LeaseTime arrival_time = kNever;  ///< When kInTransit ended.
};

/// What the KernelClientGuard knows of one client ID. Guarded by the client's mutex.
struct KernelClientState {
  std::map<uint64_t, PendingChange> pending_changes;  ///< By a hash of the request.
  std::map<uint64_t, LeaseTime> unlock_start_times;   ///< Of postponed LOCKUs, by a hash of each.
  std::map<uint64_t, uint64_t> unlock_drain_ids;  ///< Their requests to the peer groups, likewise.
  std::map<uint64_t, uint64_t> unlock_drain_serials;  ///< Their drains in this group, likewise.
  /// By slot: the refusals that the client may not have received, and that a restart must repeat.
  std::map<uint32_t, ChangeRefusal> refusals;
  ArrivalOrder arrival_order;
  IoThrottle io_throttle;
  SlotIdSet change_slot_ids;  ///< The slots whose latest request is a change.
  std::optional<QueueDrain> drain;
  /// While the host is overdue, by a hash of each creating OPEN: when it first got NFS4ERR_DELAY.
  std::map<uint64_t, LeaseTime> delayed_create_times;
  /// By a hash of the owner and the file: the seqid of each open below `.snapshot`.
  std::map<uint64_t, uint32_t> snapshot_open_seqids;
  ResendWindow resend_window;
  std::set<FileId> resend_file_ids;  ///< See state/recovery/resend_grace.h.
  /// The client ID that its mount had before this one, or 0. Readable without the mutex.
  std::atomic<uint64_t> previous_client_id = 0;
  /// Several mounts have used this client ID. Guarded by the mutex of KernelClientRecords.
  bool is_shared = false;
  std::atomic<bool> has_resend_grace =
      false;  ///< That set is not empty. Readable without the mutex.
};

}  // namespace rangefs

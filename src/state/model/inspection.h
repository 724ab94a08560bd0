#pragma once

// What the protocol core reports to administration and monitoring. Strings that come from clients
// are arbitrary bytes.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "locks/lock_table.h"
#include "storage/store.h"

namespace rangefs {

struct ClientName {
  uint64_t client_id = 0;  ///< 0 for a client that has not returned since the restart.
  std::string owner;       ///< From EXCHANGE_ID.
  std::string host;        ///< The AUTH_SYS machine name.
  std::string address;
};

struct ClientReport {
  ClientName name;
  Duration silence{};  ///< Time since the last message that renewed the lease.
  bool is_lease_expired = false;
  bool is_reclaiming = false;
  bool is_fenced = false;  ///< Revocation was requested and waits for the lease to expire.
  bool has_backchannel = false;
  size_t session_count = 0;
  size_t file_count = 0;
  size_t lock_count = 0;
  size_t delegation_count = 0;
  size_t busy_callback_slot_count = 0;
  size_t queued_callback_count = 0;
  Duration longest_recall{};  ///< Among completed recalls.
  std::string implementation;
};

/// Who holds or waits.
struct LockOwnerIdentity {
  ClientName client;
  std::optional<uint32_t> uid;
  /// A lock owner or machine name, which may name a process (wire/process_names.h).
  std::string process;
};

struct LockReport {
  ClientName client;
  std::string owner;
  LockRange range;
  LockKind kind = LockKind::kShared;
  Duration wait{};  ///< For a waiter.
  std::optional<uint32_t> uid;
};

enum class DelegationKind : uint8_t {
  kWrite,   ///< The whole file, for one client.
  kRead,    ///< The whole file, for shared locks and caching.
  kRanges,  ///< The parts of a shared file that only this client uses, or only readers.
};

struct DelegationReport {
  FileId file_id = 0;
  ClientName client;
  Duration age{};
  DelegationKind kind = DelegationKind::kWrite;
  std::optional<Duration> recall_age;
  bool is_overdue = false;  ///< Recalled more than one lease ago.
  uint32_t uid = 0;         ///< Of the client's latest open of the file.
};

enum class WaitCause : uint8_t { kLock, kRecall, kGrace };

struct CurrentWait {
  FileId file_id = 0;
  WaitCause cause = WaitCause::kLock;
  Duration duration{};  ///< Since the first request, through all its retries.
  LockRange range;
  LockOwnerIdentity waiter;
  std::optional<LockOwnerIdentity> holder;  ///< One of those in the way.
  bool is_holder_silent = false;
  Duration remaining_time{};  ///< Of the holder's lease, or of the grace period.
};

struct FileReport {
  std::vector<DelegationReport> delegations;   ///< Their holders' local locks are not visible.
  std::optional<DelegationReport> delegation;  ///< One of them: a recalled one if there is any.
  std::vector<ClientName> open_clients;
  std::vector<LockReport> locks;
  std::vector<LockReport> lock_waiters;    ///< In queue order.
  std::vector<ClientName> parked_clients;  ///< Waiting for a recall or for the grace period.
  bool is_in_grace = false;
};

/// Counts since the file last had no state.
struct FileActivity {
  FileId file_id = 0;
  uint64_t lock_request_count = 0;
  uint64_t lock_conflict_count = 0;
  size_t waiter_count = 0;
};

struct GraceReport {
  bool is_active = false;
  Duration remaining{};
  size_t recorded_client_count = 0;
  size_t waiting_file_count = 0;
  std::vector<ClientName> missing_clients;  ///< Have not sent RECLAIM_COMPLETE.
};

// X(name, description). Counters only increase.
#define RANGEFS_SERVER_COUNTERS(X)                                                    \
  X(compounds, "COMPOUND requests received")                                          \
  X(replays, "Retransmissions answered from the reply cache")                         \
  X(opens, "Successful OPEN operations")                                              \
  X(witnessed_entries, "Recovery entries that a witness retained")                    \
  X(witnessed_entries_restored, "Those that the log lacked after a restart")          \
  X(lock_requests, "LOCK, LOCKT and LOCKU operations")                                \
  X(locks_granted, "Locks granted, including transfers and reclaims")                 \
  X(locks_denied, "LOCK operations answered with NFS4ERR_DENIED")                     \
  X(locks_reclaimed, "Locks reclaimed after a restart")                               \
  X(bounds_widenings, "Log entries that widened a client's reclaim bounds")           \
  X(bounds_trims, "Log entries that narrowed a client's reclaim bounds")              \
  X(read_bytes, "Bytes returned by READ")                                             \
  X(written_bytes, "Bytes accepted by WRITE")                                         \
  X(delegations_granted, "Delegations granted, including reclaims")                   \
  X(delegations_returned, "Delegations returned")                                     \
  X(recalls, "Delegation recalls started")                                            \
  X(recalls_completed, "Recalls ended by a return or a revocation")                   \
  X(local_wait_reports, "Reports of a wait for a lock inside a client")               \
  X(recalls_revoked, "Recalls ended by a revocation")                                 \
  X(recalls_racing_grant, "Recalls started before the granting request was answered") \
  X(range_grants, "Requests for range delegations that were granted")                 \
  X(handoffs_keeping_ranges, "Handoffs after which the holder kept ranges")           \
  X(range_upgrades, "Range delegations that became write delegations")                \
  X(range_refusals, "Requests for range delegations that were refused")               \
  X(range_recalls, "Ranges recalled")                                                 \
  X(late_range_holders, "Times that a client lost its ranges for a late return")      \
  X(callbacks_sent, "Callback requests sent, including retries")                      \
  X(parked_requests, "Times that a request was parked")                               \
  X(retry_replies, "Operations answered with NFS4ERR_DELAY or NFS4ERR_GRACE")         \
  X(revocations, "Clients whose state was revoked")

#define RANGEFS_SERVER_GAUGES(X)                                    \
  X(clients, "Confirmed client IDs")                                \
  X(sessions, "Sessions")                                           \
  X(open_states, "Open stateids")                                   \
  X(locks, "Byte-range locks held at the server")                   \
  X(delegations, "Delegations held")                                \
  X(range_delegations, "Range delegations held")                    \
  X(active_recalls, "Recalls in progress")                          \
  X(overdue_recalls, "Recalls in progress for more than one lease") \
  X(waiting_requests, "Requests now parked")                        \
  X(files_in_grace, "Files that wait for a client to reclaim")

struct ServerStatistics {
#define RANGEFS_DEFINE_FIELD(name, description) int64_t name = 0;
  RANGEFS_SERVER_COUNTERS(RANGEFS_DEFINE_FIELD)
  RANGEFS_SERVER_GAUGES(RANGEFS_DEFINE_FIELD)
#undef RANGEFS_DEFINE_FIELD
};

enum class WaitKind : uint8_t {
  kRecall,   ///< From the start of a recall to the return or revocation.
  kHandoff,  ///< From the first attempt of a request that waited for a whole file to its reply.
  kLock,     ///< From the first conflict of a blocking lock request to its grant.
  kRange,    ///< Like kHandoff, for a request that waited only for ranges.
};
inline constexpr size_t kWaitKindCount = 4;

enum class RevocationReason : uint8_t {
  kLeaseExpired,
  kAdministrator,
  kClientRestarted,
  kMissedGrace,
};

/// An event as the store keeps it until the audit log is synced.
struct AuditRecord {
  uint64_t id = 0;
  std::string line;
};

struct Revocation {
  ClientName client;
  RevocationReason reason = RevocationReason::kLeaseExpired;
  std::vector<FileId> file_ids;
  size_t lock_count = 0;
  size_t delegation_count = 0;
  std::optional<AuditRecord> record;  ///< See `ServerObserver::format_revocation`.
};

/// Who sent a request.
struct Requester {
  ClientName client;
  std::string certificate_subject;
  uint32_t claimed_uid = 0;
  uint32_t uid = 0;  ///< After mapping and root squashing.
};

struct AccessRefusal {
  Requester requester;
  std::string operation;
  std::string path;  ///< Empty if the whole request was refused.
  std::string reason;
};

struct FileChange {
  enum class Kind : uint8_t { kRemove, kRename, kTruncate, kPermissions };

  Kind kind = Kind::kRemove;
  Requester requester;
  std::string path;
  std::string new_path;        ///< For kRename.
  bool replaces_file = false;  ///< For kRename.
  FileMetadata previous;       ///< For kTruncate and kPermissions.
  FileMetadata updated;
};

struct RefusedReclaim {
  ClientName client;
  FileId file_id = 0;
  std::string status;  ///< The reply, from `format_status`.
};

/// A Linux client that may change nothing. See state/linux_compat/fences.h.
struct FenceReport {
  uint64_t fence_id = 0;
  std::string group;         ///< The owner of an imported fence. Empty for this group's own.
  ClientName client;         ///< Of an own fence. Has a `client_id` once the client has returned.
  bool is_confirmed = true;  ///< By every other replica group.
};

/// The fences that one replica group owns.
struct FenceList {
  uint64_t version = 0;             ///< Changes with the list, and with the server instance.
  std::vector<uint64_t> fence_ids;  ///< Sorted.
  bool is_confirmed = true;         ///< Every other replica group has stored all of them.
};

/// Asks the other replica groups to drain a Linux client. See state/linux_compat/peer_drains.h.
struct DrainRequest {
  uint64_t id = 0;
  uint64_t fence_id = 0;
  uint64_t boot_id = 0;
  bool operator==(const DrainRequest&) const = default;
};

/// Tells the other replica groups that this one has recalled the change leases of some mounts. See
/// state/session/change_leases.h.
struct LeaseNotice {
  uint64_t id = 0;
  std::vector<uint64_t> mount_ids;
  bool operator==(const LeaseNotice&) const = default;
};

/// Called from any thread, possibly with core mutexes held: methods must not block or call the
/// core.
class ServerObserver {
 public:
  virtual ~ServerObserver() = default;
  virtual void record_wait(WaitKind /*kind*/, Duration /*wait*/) {}
  /// The line of the audit log that the store keeps in case of a crash. Empty if none is kept.
  virtual std::string format_revocation(const Revocation& /*revocation*/) { return {}; }
  virtual void record_revocation(const Revocation& /*revocation*/) {}
  virtual void record_refused_reclaim(const RefusedReclaim& /*refusal*/) {}
  /// While true, an operation that can cause a FileChange gets NFS4ERR_DELAY.
  [[nodiscard]] virtual bool has_backlog() const { return false; }
  /// While true, such an operation gets NFS4ERR_NOSPC, unless it frees space.
  [[nodiscard]] virtual bool is_out_of_space() const { return false; }
  virtual void record_overdue_recall(const DelegationReport& /*delegation*/) {}
  virtual void record_refusal(AccessRefusal&& /*refusal*/) {}
  /// The line of the audit log for a change that is about to be made. Empty if none is kept.
  virtual std::string format_file_change(uint64_t /*id*/, const FileChange& /*change*/) {
    return {};
  }
  /// The change has been made. The observer erases the AuditEventRow once it has made it redundant.
  virtual void record_file_change(AuditRecord&& /*record*/) {}
  /// The same for the rows that a new server instance finds. Called from its constructor; may
  /// block.
  virtual void recover_file_changes(std::vector<AuditRecord>&& /*records*/) {}
  /// The client has asked for the private extensions of a release before kMinClientVersion.
  virtual void record_outdated_client(const ClientName& /*client*/) {}
  virtual void record_grace_end(Duration /*duration*/) {}
};

}  // namespace rangefs

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <set>

#include "state/authorization/credentials.h"
#include "state/model/changed_files.h"
#include "state/model/connection.h"
#include "state/model/inspection.h"
#include "state/model/kernel_client_state.h"
#include "state/model/reclaim_bounds.h"
#include "state/model/result.h"
#include "state/model/timer_queue.h"
#include "state/model/witness_state.h"
#include "wire/extensions.h"
#include "wire/state_types.h"

namespace rangefs {

struct Client;
struct Compound;
struct AttributeQuery;

/// The request that granted a delegation (RFC 8881 section 2.10.6.3).
struct GrantingCall {
  nfs::SessionId session_id{};
  nfs::ReferringCall call;
};

/// A callback that is queued or unanswered. Constant once queued, except `is_cancelled`.
struct Callback {
  nfs::CallbackOp op = nfs::CallbackOp::kRecall;
  FileId file_id = 0;
  std::string arguments;  ///< Encoded.
  /// If not empty, the compound has one `op` for each of these files, and `arguments` includes the
  /// operation numbers from the second on.
  std::vector<FileId> batched_file_ids;
  std::optional<GrantingCall> granting_call;
  std::shared_ptr<AttributeQuery> query;
  uint64_t recall_id = 0;  ///< For the recall of a change lease.
  /// Sent in a CB_WITNESS before `op`, or alone if that is `op`.
  std::shared_ptr<PendingEntry> pending_entry;
  /// `reader` is at the result, or null if the callback failed. No mutex is held. May be null.
  void (*handle_reply)(EventContext& context, const Client& client, const Callback& callback,
                       XdrReader* reader) = nullptr;
  std::atomic<bool> is_cancelled = false;
};

struct CallbackSlot {
  uint32_t sequence_id = 1;  ///< Of the unanswered callback, or else of the next one.
  uint32_t xid = 0;          ///< Of every transmission, so that a reply to any of them counts.
  bool needs_transmission = false;
  std::shared_ptr<Callback> callback;
  LeaseTime send_time{};
  /// The callback went to another session. The slot keeps a copy, for a retransmission.
  bool is_reassigned = false;
};

/// What all client IDs of one host use. Each certificate at an address, and each ordinary user of
/// the server host, counts as a host of its own.
struct HostUsage {
  static constexpr int64_t kMaxReplyCacheBytes = int64_t{1} << 30;

  std::string key;
  size_t client_count = 0;  ///< Guarded by `ServerState::registry_mutex`.
  std::atomic<int64_t> reply_cache_bytes = 0;
  std::atomic<int64_t> state_bytes = 0;   ///< See state/session/state_limits.h.
  std::atomic<int64_t> extent_count = 0;  ///< Of range delegations.
  std::atomic<LeaseTime> next_eviction_time{};

  [[nodiscard]] bool is_reply_cache_full() const {
    return reply_cache_bytes >= kMaxReplyCacheBytes;
  }
};

struct Slot {
  /// Replies up to this size are cached even if the client did not ask for it.
  static constexpr size_t kAlwaysCachedSize = 512;

  uint32_t sequence_id = 0;
  uint32_t uid = 0;
  bool is_used = false;
  bool is_executing = false;
  bool is_cancelled = false;                ///< CANCEL_CALL has named the executing compound.
  std::weak_ptr<Compound> parked_compound;  ///< The executing compound, once it has been parked.
  std::string cached_results;               ///< The COMPOUND4res, or empty if it was not cached.
};

struct Session {
  nfs::SessionId id{};
  std::shared_ptr<Client> client;
  nfs::ChannelAttributes fore_channel;
  nfs::ChannelAttributes back_channel;
  uint32_t minor_version = 1;

  // Guarded by `client->mutex`.
  bool is_destroyed = false;
  std::vector<Slot> slots;  ///< Grows to the highest slot used.
  size_t parked_count = 0;
  int64_t reply_cache_bytes = 0;  ///< Its share of `HostUsage::reply_cache_bytes`.

  std::shared_ptr<Connection> backchannel;
  bool has_backchannel_fault = false;
  /// A callback was refused or is overdue, and none has been answered since.
  bool is_backchannel_unresponsive = false;
  bool has_callback_timer = false;
  uint32_t callback_program = 0;
  AuthFlavor callback_flavor = AuthFlavor::kNone;
  std::string callback_credential;
  std::vector<CallbackSlot> callback_slots;
};

/// Who established a client ID. Only the same principal may replace it or reclaim its state.
struct Principal {
  uint32_t uid = 0;
  std::string peer_identity;
  auto operator<=>(const Principal&) const = default;
};

/// What a client may reclaim in one file.
struct FileRecord {
  uint32_t access = 0;  ///< The kShare* bits that it was granted, through any open or delegation.
  ReclaimBounds bounds;
};

using FileRecordMap = absl::btree_map<FileId, FileRecord>;

/// See state/recovery/wildcard_records.h.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a small_vector allocates nothing.
struct WildcardRecord {
  uint64_t record_id = 0;
  Credentials user;  ///< The record authorizes the reclaim of what this user could open.
};

/// Files that a client may have held state on before the restart. The bounds in each are constant,
/// and stay in their grace period until this is resolved.
struct Recovery {
  uint64_t record_id = 0;
  ClientName name;
  FileRecordMap files;
  std::vector<WildcardRecord> wildcards;
  /// The client may not reclaim, but may grant locks until it learns that or its lease ends.
  bool is_fenced = false;
  std::optional<nfs::Verifier> verifier;  ///< See `Client::get_identifying_verifier`.

  // See state/recovery/witness_recovery.h.
  std::vector<Credentials> visiting_users;        ///< From its VisitorRow.
  std::optional<nfs::Verifier> witness_verifier;  ///< From its WitnessRow.
  bool owes_report = false;                       ///< It may have entries that the log lacks.
};

/// Which delegations are recalled after a client's rights may have changed.
enum class AccessReview : uint8_t { kNone, kForbiddenPaths, kAllPaths };

/// First opens of files with ascending IDs. See state/session/advance_records.h.
struct OpenRun {
  FileId last_id = 0;
  LeaseTime last_time{};
  uint64_t length = 0;
  FileId recorded_end_id = 0;
  uint32_t nonsequential_count = 0;  ///< Other first opens since that of `last_id`.
};

/// One client ID and its lease.
struct Client {
  ClientName name;
  uint64_t serial = 0;  ///< Unlike the client ID, not a secret.
  nfs::Verifier verifier{};
  Principal principal;
  std::shared_ptr<HostUsage> host_usage;
  std::string implementation;  ///< The start of the nfs_impl_id4 name, for administrators.
  /// This project's library, which also stops granting locks at its lease deadline.
  bool is_rangefs_library = false;
  bool is_linux = false;                                ///< The kernel's NFS client.
  std::atomic<nfs::Features> features = 0;              ///< From EXTENSIONS. 0 if that was refused.
  std::atomic<bool> receives_durable_position = false;  ///< It has called CHECK_EPOCH.

  // Guarded by `ServerState::registry_mutex`.
  bool is_confirmed = false;
  uint32_t create_sequence_id = 0;
  std::optional<nfs::CreateSessionResult> cached_create_result;

  std::mutex mutex;
  // Written under `mutex`; atomic so that conflict checks can read them without it.
  std::atomic<LeaseTime> lease_expiry{};
  std::atomic<bool> is_revoked = false;
  std::atomic<bool> is_fenced = false;
  std::atomic<bool> is_reclaim_complete = false;
  std::atomic<bool> has_earlier_state =
      false;  ///< It had a recovery record at this server's start.
  // Guarded by `mutex`.
  /// By process ID: the CB_REVOKE_PROCESS callbacks that the client has not answered.
  std::set<uint32_t> unconfirmed_revocations;
  std::weak_ptr<Connection> request_connection;  ///< The newest on which it has used a session.
  LeaseTime contact_time{};            ///< When the last message that renewed the lease arrived.
  LeaseTime renewal_time{};            ///< `contact_time`, or the time of a later reply.
  Duration renewal_handshake_delay{};  ///< `ServerState::handshake_delay` at `renewal_time`.
  LeaseTime min_lease_expiry{};        ///< The lease from before a restart may be the longer one.
  size_t executing_count = 0;
  std::vector<std::shared_ptr<Session>> sessions;
  std::list<std::shared_ptr<Callback>> callback_queue;
  std::weak_ptr<Callback> unsent_offers;  ///< See state/delegation/upgrades.h.
  FileRecordMap files;                    ///< Files with a Holder for this client.
  uint64_t record_id = 0;                 ///< 0 until the client has a recovery record.
  /// Silent for so long that its recovery record is erased. Its state remains in memory.
  bool is_dormant = false;
  LeaseTime reclaim_time{};  ///< Of its return after a restart, or of its latest reclaim.
  /// Since `reclaim_time`: its requests, and whether one of them was only a renewal.
  uint64_t request_count_since_reclaim = 0;
  bool has_renewed_since_reclaim = false;
  std::unique_ptr<Recovery> recovery;
  std::shared_ptr<const ClientAccess> access;  ///< Of its newest connection.
  AccessReview pending_access_review = AccessReview::kNone;
  ChangedFiles changed_files;
  OpenRun open_run;
  VisitorRecord visitor_record;
  std::optional<LogPosition> witness_position;  ///< Of its WitnessRow.

  Duration longest_recall{};
  KernelClientState kernel;

  /// From REGISTER_PROCESS. The tag is 0 for a client that has sent none.
  std::atomic<uint64_t> process_tag = 0;
  std::atomic<bool> serves_other_processes = false;
  /// Open connections whose `latest_client` this is.
  std::atomic<int> own_connection_count = 0;
  std::atomic<uint64_t> next_stateid_serial = 0;
  std::atomic<uint32_t> recorded_slot_count = 0;  ///< No higher slot has stored a call record.
  std::atomic<size_t> reserved_bytes = 0;
  std::atomic<size_t> lock_waiter_count = 0;
  std::atomic<int64_t> stateid_count = 0;
  std::atomic<int64_t> lock_count = 0;
  std::atomic<int64_t> delegation_count = 0;
  std::atomic<int64_t> overdue_recall_count = 0;
  std::atomic<LeaseTime> range_holdoff_end{};  ///< Until then it gets no range delegations.

  [[nodiscard]] bool has_extensions() const { return nfs::has_extensions(features); }
  [[nodiscard]] bool has_feature(nfs::Features option) const { return (features & option) != 0; }
  /// Before its RECLAIM_COMPLETE, such a client writes only to restore its unstable writes.
  [[nodiscard]] bool is_resending_writes() const {
    return !is_reclaim_complete && has_extensions();
  }

  [[nodiscard]] bool may_hold_locks() const { return lock_count > 0 || delegation_count > 0; }
  /// The verifier, if nothing else tells this client from one that claims its owner and user. The
  /// library's owner is a secret, and it changes its verifier after each idle period.
  [[nodiscard]] std::optional<nfs::Verifier> get_identifying_verifier() const {
    if (is_rangefs_library || !principal.peer_identity.empty()) return std::nullopt;
    return verifier;
  }
};

}  // namespace rangefs

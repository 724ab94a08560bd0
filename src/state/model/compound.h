#pragma once

#include "state/authorization/permissions.h"
#include "state/model/server_state.h"
#include "state/model/snapshot_location.h"
#include "wire/file_types.h"
#include "wire/name_types.h"

namespace rangefs {

struct SnapshotRead;

/// The current or saved filehandle and stateid. `file_id` is 0 if there is none.
struct CurrentFile {
  FileId file_id = 0;
  uint64_t generation = 0;
  FileType type = FileType::kRegular;
  bool is_referral = false;
  std::optional<nfs::Stateid> stateid;
  /// With it, `file_id` is kSnapshotFileId, and `type` tells only whether it is a directory.
  std::optional<SnapshotLocation> snapshot;
};

/// A change of a file that `client` watches. See state/session/change_reports.h.
struct TriggeredWatch {
  std::shared_ptr<Client> client;
  uint64_t serial = 0;
};

/// One COMPOUND request. One thread at a time runs it, not always the same one. An operation that
/// must wait returns kSuspended and runs again from its start, so a spurious wake-up is harmless.
struct Compound : std::enable_shared_from_this<Compound> {
  enum class RunState : uint8_t { kRunning, kSuspended, kWoken };

  /// Valid only while the compound runs.
  EventContext* context = nullptr;
  std::shared_ptr<Connection> connection;
  Credentials caller;
  uint32_t principal_uid = Credentials::kNobody;  ///< Before root squashing.
  bool has_full_access = true;                    ///< No client rule limits the caller.
  bool is_user_refused = false;          ///< The client's rule does not list the claimed user.
  const char* refusal_reason = nullptr;  ///< Set when a client rule refuses an operation.
  std::string_view machine_name;
  TimePoint arrival_time;  ///< Of the first attempt, if this is the retry of a wait.

  uint32_t xid = 0;
  size_t request_size = 0;
  uint32_t minor_version = 0;
  uint32_t operation_count = 0;
  uint32_t operation_index = 0;
  std::string_view remaining_operations;
  std::string retained_operations;  ///< Backs the two views after a suspension.

  XdrWriter reply;
  size_t results_offset = 0;  ///< Of the COMPOUND4res in `reply`.
  size_t result_count_offset = 0;
  bool is_replay = false;
  LogPosition required_position = 0;              ///< The reply waits until this is durable.
  std::vector<TriggeredWatch> triggered_watches;  ///< And until these are acknowledged.
  std::shared_ptr<PendingEntry> pending_entry;    ///< And until this is settled.

  /// Set by a successful SEQUENCE.
  std::shared_ptr<Session> session;
  nfs::ReferringCall call;
  bool cache_this = false;
  bool is_slot_table_full = false;  ///< A kernel client reports the last of several slots as busy.

  std::optional<CallRecord> call_record;  ///< Set by TAG_CALL.

  TimePoint write_deadline = TimePoint::max();  ///< Set by SET_DEADLINE.
  std::optional<WriteTimes> resend_times;       ///< Set by BEGIN_RESEND.

  uint32_t name_flags = 0;           ///< Set by SET_NAME_FLAGS.
  FileId expected_directory_id = 0;  ///< Set by EXPECT_DIRECTORY.

  CurrentFile current;
  CurrentFile saved;
  /// As the latest LOOKUP found it. Answers a GETATTR if the file is removed in between.
  FileMetadata looked_up_file;

  std::atomic<RunState> run_state = RunState::kRunning;
  std::atomic<bool> is_wait_cancelled = false;
  LeaseTime park_deadline = kNever;  ///< kNever until the compound is first parked.
  /// When the application's call began to wait, in this compound or before it. kNever if unknown.
  LeaseTime call_start_time = kNever;
  bool has_waited_for_recall = false;
  std::optional<WaitKind> wait_kind;  ///< The reply ends a wait of this kind.
  size_t reserved_bytes = 0;
  /// The file data that it has read and written, and the last file that it did so in.
  struct Transfer {
    FileId file_id = 0;
    uint64_t read_bytes = 0;
    uint64_t written_bytes = 0;
  } transfer;
  /// What the current operation did before it was suspended.
  struct Progress {
    FileId created_file_id = 0;
    FileId parked_file_id = 0;
    bool was_suspended = false;  ///< Parked, or waiting for the store.
    bool was_parked = false;
    std::shared_ptr<AttributeQuery> attribute_query;
    std::optional<ChangeAttempt> pending_change;
    bool names_snapshot_directory = false;
    std::shared_ptr<SnapshotRead> snapshot_read;
    WriteTicket write_ticket = kNoWriteTicket;
    std::shared_ptr<void> write_reservation;             ///< See FileState.
    std::shared_ptr<std::atomic<bool>> has_load_failed;  ///< A store thread sets it.
  } progress;

  [[nodiscard]] ServerState& get_server() const { return context->server; }
  [[nodiscard]] StoreReader& get_store() const { return context->server.store; }
  [[nodiscard]] Client& get_client() const { return *session->client; }
  [[nodiscard]] Principal get_principal() const {
    return {principal_uid, connection->peer_identity};
  }
  [[nodiscard]] bool is_past_write_deadline(TimePoint now) const {
    return write_deadline != TimePoint::max() &&
           now + get_server().options.get_uncounted_time() >= write_deadline;
  }
  [[nodiscard]] bool is_speculative() const {
    return (name_flags & nfs::kNameSpeculativeOpen) != 0;
  }
  /// For the store call of an operation that must take effect only once.
  [[nodiscard]] const CallRecord* get_call_record() const {
    return call_record ? &*call_record : nullptr;
  }
  void add_statistic(ShardedStatistics::Field field, int64_t amount = 1) const {
    context->server.statistics.add(field, amount);
  }
  /// These two count bytes of the current file.
  void record_read(uint64_t byte_count) {
    add_statistic(&ServerStatistics::read_bytes, static_cast<int64_t>(byte_count));
    transfer.file_id = current.file_id;
    transfer.read_bytes += byte_count;
  }
  void record_write(uint64_t byte_count) {
    add_statistic(&ServerStatistics::written_bytes, static_cast<int64_t>(byte_count));
    transfer.file_id = current.file_id;
    transfer.written_bytes += byte_count;
  }
  void require_durable(LogPosition position) {
    required_position = std::max(required_position, position);
  }
  /// Bytes that the session still allows in the reply.
  [[nodiscard]] size_t get_reply_space() const;
};

/// Makes a suspended compound run again. Any mutex may be held.
void wake_compound(EventContext& context, std::shared_ptr<Compound> compound);

/// Returns whether the current operation may wait for another client, and if so arranges a wake-up
/// at the park timeout. Parking never uses a session's last slots, which its own delegation returns
/// need (RFC 8881 section 15.1.1.3). The caller must keep the compound alive until it is woken.
bool try_park(Compound& compound);

/// Counts a large request and its reply, grown by `reply_growth`, against the limits on waiting
/// bytes until the compound finishes. Returns false if it does not fit, or the transport has no
/// room for the reply. Small ones are bounded by their slots, and always fit.
bool try_reserve_memory(Compound& compound, size_t reply_growth = 0);

/// How many eighths of the limits on waiting bytes may be in use. Each kind of wait leaves memory
/// to the shorter ones.
enum class MemoryUse : uint8_t { kParked = 4, kQueuedWrite = 6, kLoad = 7, kRunning = 8 };

/// As `try_reserve_memory`, for an operation that is about to wait for the store.
bool try_reserve_for_wait(Compound& compound, MemoryUse use);

/// A store callback that wakes `compound`.
std::function<void()> make_wake_callback(Compound& compound);

/// Runs a store callback as a task of the compound's connection, once `required_position` is
/// durable.
void continue_when_durable(Compound& compound, std::function<void()> callback);

}  // namespace rangefs

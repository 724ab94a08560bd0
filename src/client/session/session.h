#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>

#include "client/session/change_notices.h"
#include "client/session/core_effects.h"
#include "client/session/lease.h"
#include "client/session/request_queue.h"
#include "client/session/server_clock.h"
#include "client/session/silence_monitor.h"
#include "client/session/slot_table.h"
#include "client/session/timer_queue.h"
#include "client/session/witnessed_entries.h"
#include "wire/epoch_types.h"
#include "wire/extensions.h"
#include "wire/volume_types.h"

namespace rangefs::client {

/// What the session and the file state above it share.
struct CoreContext {
  CoreOptions options;
  CoreEffects& effects;
  TimePoint now;
  TimerQueue timers;
  Statistics statistics;

  void report_event(EventType type) {
    effects.report_event({.type = type, .file = {.group_index = options.group_index}});
  }
};

class SessionListener {
 public:
  virtual ~SessionListener() = default;
  /// The server has no state for this client: a new epoch has begun.
  virtual void erase_server_state() = 0;
  /// Follows `erase_server_state`. Reclaim the state with kRecovery requests, then call
  /// `Session::complete_reclaim`.
  virtual void start_reclaim() = 0;
  /// The client's state is revoked and cannot be reclaimed.
  virtual void handle_revocation() = 0;
  [[nodiscard]] virtual bool has_open_files() const = 0;
  /// When the locks that the client has on other servers stop being certain, or the maximum. One of
  /// them may guard any write.
  [[nodiscard]] virtual TimePoint get_write_deadline() = 0;
  /// Another server may have recalled its change lease through this one. With `renews_leases`, the
  /// application is told, so that it gets those leases again.
  virtual void end_other_change_leases(bool renews_leases) = 0;
  /// Whether the client's changes expire after kChangeWindow.
  [[nodiscard]] virtual bool has_change_window() const = 0;
  /// Ends that, in all groups.
  virtual void end_change_window() = 0;
  /// False while no request may release state.
  [[nodiscard]] virtual bool may_release_state() const = 0;
  /// The server has state of the process that `proof` is about.
  virtual void release_dead_client(ProcessExitProof proof) = 0;
  /// The lease is valid again. The application learns that once its locks in all groups are
  /// certain.
  virtual void handle_restored_lease() = 0;
  /// No session can be established with this server.
  virtual void handle_fatal_error(const Error& error) = 0;
};

/// The client ID, session, slots, retransmission and lease of RFC 8881 sections 2.10 and 8.3.
/// Not thread-safe. session.cpp has the calls in a session; session_setup.cpp has the calls outside
/// a session.
class Session {
 public:
  Session(CoreContext& context, SessionListener& listener);

  /// The next connection leads to a server instance that this client has not used yet, and that has
  /// RESUME_SESSION.
  void expect_new_primary();
  void handle_connect();
  void handle_disconnect();
  /// `reader` is positioned after the message prefix.
  void handle_reply(uint32_t xid, XdrReader& reader);
  void record_input() { silence_.record_progress(context_.now); }
  [[nodiscard]] TimePoint get_last_receive_time() const { return silence_.get_last_receive_time(); }
  void drop_connection();
  void handle_timer();
  [[nodiscard]] TimePoint get_next_deadline() const;

  /// Queues `request`. Only `dispatch_requests` calls into it.
  void submit(std::shared_ptr<Request> request);
  /// Fails each call that `starts_at_root` and cannot have had an effect, as for NFS4ERR_MOVED.
  void fail_path_requests();
  /// Submits `request` at `time`, or when the session is to be destroyed.
  void submit_at(std::shared_ptr<Request> request, TimePoint time) {
    queue_.delay_request(std::move(request), time);
  }
  /// Submits `request` again after NFS4ERR_DELAY or NFS4ERR_GRACE, with backoff.
  void retry_later(std::shared_ptr<Request> request);
  /// Makes the server answer the selected requests in flight without waiting for other clients.
  /// Returns false, and does nothing, if the server cannot.
  bool cancel_calls(absl::FunctionRef<bool(const Request&)> is_selected);
  /// Encodes and sends queued requests while slots are free.
  void dispatch_requests();
  void complete_reclaim();
  /// The request that `complete_reclaim` submits. Its operations may end the last compound of the
  /// reclaim instead. They have `kReclaimCompletionSize` results.
  [[nodiscard]] std::shared_ptr<Request> make_reclaim_completion();
  static constexpr size_t kReclaimCompletionSize = 3;
  /// The requests, queued or in flight, from kUrgent to `last_priority`.
  [[nodiscard]] size_t count_requests(Priority last_priority = Priority::kNormal) const;
  /// Whether the reply to a call in flight may grant a delegation.
  [[nodiscard]] bool awaits_delegation() const;
  /// Not 0, and distinct from those of other instances of this client.
  [[nodiscard]] uint64_t allocate_call_serial() {
    return (context_.options.verifier >> 1) + ++call_count_;
  }

  /// If one of `calls` awaits its reply, arranges for `action` to run after that reply is
  /// processed, and returns true (RFC 8881 section 2.10.6.3).
  bool defer_until_reply(const std::vector<nfs::ReferringCallList>& calls,
                         std::function<void()> action);
  /// The status for a CB_SEQUENCE that names `session_id`.
  [[nodiscard]] nfs::Status check_callback_session(const nfs::SessionId& session_id) const;
  /// Returns the result of CB_WITNESS.
  [[nodiscard]] bool witness_entry(const nfs::CallbackWitnessArgs& args) {
    return is_epoch_current_ && witnessed_entries_.add_entry(*server_epoch_, args);
  }

  [[nodiscard]] bool is_lease_valid() const;
  /// Runs `action` once the lease is valid, or the session is aborted; at once if it is now.
  void call_when_lease_valid(std::function<void()> action);
  [[nodiscard]] const Lease& get_lease() const { return lease_; }
  /// See Lease.
  void record_pause(TimePoint now, Duration duration) { lease_.record_pause(now, duration); }
  /// Until the next renewal. Without its rights, the client must not use its delegations either.
  void expire_lease();

  /// Destroys the session and the client ID once no request is pending, then calls `on_done`.
  void destroy_when_idle(std::function<void()> on_done);
  /// Starts that destruction if it is due. Call it when no other work is left to do.
  void destroy_if_idle();
  void abort(const Error& error);
  [[nodiscard]] bool has_sent_mutation() const { return has_sent_mutation_; }
  [[nodiscard]] bool is_aborted() const { return abort_error_.has_value(); }
  /// See ClientCore.
  [[nodiscard]] bool has_calls_in_flight() const { return slots_.get_busy_count() > 0; }
  /// Whether the server owes a reply that brings the destruction closer. A probe's does not, nor
  /// does that of a call which waits for another client.
  [[nodiscard]] bool awaits_shutdown_progress() const;
  void set_idle_timeout(Duration timeout) { idle_timeout_ = timeout; }
  /// The next setup first asks for the server's referrals. If there are any, `handler` gets them,
  /// and the session drops the connection until it has a request.
  void set_namespace_handler(std::function<void(const nfs::NamespaceDescription&)> handler) {
    namespace_handler_ = std::move(handler);
  }
  [[nodiscard]] bool needs_connection() const;

  [[nodiscard]] bool is_ready() const {
    return phase_ == Phase::kBound && !needs_reclaim_ && unresolved_calls_.empty();
  }
  /// Changes when the server loses the client's state. Stateids of other epochs are invalid.
  [[nodiscard]] uint64_t get_epoch() const { return epoch_; }
  /// Identifies the replica group. Empty before the first session.
  [[nodiscard]] const std::string& get_server_scope() const { return server_scope_; }
  [[nodiscard]] bool is_server_rangefs() const { return is_server_rangefs_; }
  /// Whether the server has the private extensions. Known before reclaim starts.
  [[nodiscard]] bool has_extensions() const { return nfs::has_extensions(features_); }
  /// The same for one of their options.
  [[nodiscard]] bool has_feature(nfs::Features feature) const { return (features_ & feature) != 0; }
  [[nodiscard]] ChangeNotices& get_change_notices() { return change_notices_; }
  /// Call when a file has been open while the server had no state for it.
  void record_unrecorded_changes();
  /// The most locks that the server takes from this client.
  [[nodiscard]] size_t get_max_lock_count() const { return max_lock_count_; }
  [[nodiscard]] nfs::ClientId get_client_id() const { return client_id_; }
  /// How many operations of the given encoded sizes fit one compound, with room for SEQUENCE,
  /// the session's private operations, PUTFH and one final operation. At least 1.
  [[nodiscard]] size_t get_operation_budget(size_t argument_size, size_t result_size) const;
  [[nodiscard]] uint32_t get_max_io_size() const { return max_io_size_; }
  [[nodiscard]] EncodedCredentials encode_credentials(const Caller& caller) const;

  static constexpr uint32_t kMaxSlotCount = 1024;
  static constexpr uint32_t kCallbackProgram = 0x40000000;
  static constexpr uint32_t kCallbackSlotCount = 64;
  static constexpr uint32_t kMaxCallbackOperationCount = 64;

 private:
  class CallCancellation;
  class CallResolution;
  class DeathCheck;
  class Negotiation;
  class Probe;
  class ReclaimCompletion;

  enum class Phase : uint8_t { kDisconnected, kSettingUp, kBound, kAborted };

  /// A recorded call that was unanswered when its session ended.
  struct UnresolvedCall {
    uint32_t slot_index = 0;
    uint64_t serial = 0;
    std::shared_ptr<Request> request;
    std::string identity;  ///< Of its session.
  };

  /// The low bits of an XID are its slot index, or kMaxSlotCount for a call outside the session.
  static constexpr uint32_t kXidIndexCount = 2 * kMaxSlotCount;

  uint32_t allocate_xid(uint32_t index) { return ++xid_serial_ * kXidIndexCount + index; }
  void begin_call(CallBuilder& builder, uint32_t xid, const EncodedCredentials& caller,
                  uint32_t minor_version = 1);
  void encode_call_context(Slot& slot, Request& request);
  /// Returns when a mutation in the call that is being sent must expire, or the maximum.
  TimePoint select_deadline(Slot& slot, const Request& request);
  void encode_call_age(Slot& slot, Request& request);
  /// Sets and returns the `effect_deadline` of an attempt that is being sent, or the maximum.
  TimePoint start_effect_window(const Request& request);
  /// `was_late` means that the attempt reached the server after its deadline.
  void end_effect_window(const Request& request, bool was_late);
  void decode_call_context(const Slot& slot, Reply& reply);
  [[nodiscard]] bool may_send(Priority priority) const;
  void send_request(std::shared_ptr<Request> request);
  void retransmit_call(Slot& slot);
  /// For a new connection. A renewal and all other calls precede the writes.
  void retransmit_calls();
  void handle_slot_reply(uint32_t slot_index, nfs::Status status, Reply& reply);
  void handle_sequence_error(uint32_t slot_index, nfs::Status status);
  std::shared_ptr<Request> release_slot(uint32_t slot_index);
  void discard_session();
  /// Asks the server about the unresolved calls, then calls `on_done` unless the session ends
  /// first.
  void resolve_calls(std::function<void()> on_done);
  /// Adds a FIND_CALL for each of the first `max_count` unresolved calls, and returns their number.
  size_t encode_call_queries(CallBuilder& builder, size_t max_count) const;
  /// Resolves those calls. Returns false at the first result that is an error.
  bool decode_call_queries(Reply& reply, size_t count);
  void abandon_resolution();
  void update_lease_state();
  void handle_change_flags(uint32_t status_flags);
  /// `reply` is at the result of LIST_DISCONNECTED.
  void release_dead_clients(Reply& reply);
  void check_for_dead_clients(const Request& refused_request);
  [[nodiscard]] TimePoint get_probe_time() const;
  [[nodiscard]] TimePoint get_silence_deadline() const;
  /// Without the factor that earlier drops have added.
  [[nodiscard]] Duration get_silence_timeout() const;

  template <typename Args>
  void send_setup_call(const Args& args, void (Session::*handler)(Reply&),
                       Request* continuation = nullptr);
  void handle_setup_reply(nfs::Status status, Reply& reply);
  void start_setup();
  void retry_setup(nfs::Status status);
  void bind_connection();
  void handle_bind_reply(Reply& reply);
  void handle_namespace_reply(Reply& reply);
  void refuse_other_store();
  [[nodiscard]] nfs::ExchangeIdArgs make_exchange_args() const;
  /// Returns false if the server is refused.
  bool adopt_client_id(const nfs::ExchangeIdResult& result);
  /// Returns true if the server has no state of this client, and the recovery is yet to start.
  bool adopt_session(const nfs::CreateSessionResult& result);
  void handle_exchange_reply(Reply& reply);
  void handle_create_reply(Reply& reply);
  void handle_resume_reply(Reply& reply);
  void handle_destroy_session_reply(Reply& reply);
  void handle_destroy_client_reply(Reply& reply);
  void start_recovery();
  void enter_ready_state();
  [[nodiscard]] bool has_requests() const;
  [[nodiscard]] TimePoint get_idle_deadline() const;
  void start_destruction();
  void finish_destruction();

  CoreContext& context_;
  SessionListener& listener_;
  EncodedCredentials default_credentials_;
  Phase phase_ = Phase::kDisconnected;
  std::optional<Error> abort_error_;

  uint64_t verifier_;
  nfs::ClientId client_id_ = 0;
  std::string server_scope_;
  std::optional<nfs::ServerEpoch> server_epoch_;
  uint64_t durable_position_ = 0;  // The highest one that the server has reported in that epoch.
  bool is_epoch_current_ = false;  // The server of this client ID has returned `server_epoch_`.
  WitnessedEntries witnessed_entries_;
  bool is_other_store_reported_ = false;
  bool is_server_rangefs_ = false;
  ChangeNotices change_notices_;
  nfs::Features features_ = 0;
  size_t max_lock_count_ = 1'000'000;  // For a server that does not say.
  uint64_t epoch_ = 0;
  bool needs_reclaim_ = true;
  bool was_ever_ready_ = false;
  bool is_outage_reported_ = false;
  std::optional<nfs::SessionId> session_id_;
  nfs::ChannelAttributes limits_;
  uint32_t max_io_size_ = kMaxIoSize;

  uint32_t xid_serial_ = 0;
  uint32_t setup_xid_ = 0;
  void (Session::*setup_handler_)(Reply&) = nullptr;
  bool may_resume_ = false;                  // The next setup call can be RESUME_SESSION.
  std::shared_ptr<Request> resume_request_;  // The rest of that compound.
  TimerQueue::Key setup_timer_;
  TimePoint last_bind_time_;
  TimePoint connect_time_;
  std::function<void()> on_destroyed_;
  bool is_destroying_ = false;
  std::optional<Duration> idle_timeout_;
  std::function<void(const nfs::NamespaceDescription&)> namespace_handler_;
  TimePoint last_activity_time_;
  bool is_dormant_ = false;  // The client ID was destroyed, and no connection has been made since.

  SlotTable slots_;
  bool has_sent_mutation_ = false;
  RequestQueue queue_{context_.timers};
  ServerClock server_clock_;
  TimePoint last_death_check_time_;
  std::optional<TimePoint> first_refusal_time_;  ///< Since that check.
  std::string session_identity_;                 ///< See `CoreEffects::get_own_identity`.
  bool was_refused_ = false;                     ///< The last connection's set-up was denied.
  std::deque<UnresolvedCall> unresolved_calls_;  // The latest first.
  uint64_t call_count_ = 0;

  Lease lease_;
  bool is_expiry_reported_ = false;
  std::vector<std::function<void()>> lease_waiters_;
  SilenceMonitor silence_;
};

}  // namespace rangefs::client

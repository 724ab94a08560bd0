// The calls of Session that create, bind and destroy the client ID and the session.

#include <bit>

#include "client/session/errors.h"
#include "client/session/session.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using nfs::Attr;
using nfs::Status;

/// Linux's server rejects an empty nii_domain. RFC 2606 reserves this top-level domain.
constexpr const char* kImplementationDomain = "rangefs.invalid";
constexpr Duration kSetupRetryDelay = 50ms;
constexpr Duration kOtherStoreRetryDelay = 500ms;
constexpr Duration kRefusalRetryDelay = 500ms;
constexpr uint32_t kMaxOperationCount = 1024;
constexpr uint32_t kMaxCachedReplySize = 32768;
constexpr uint32_t kMaxCallbackSize = 16384;
/// Upper bound on the rest of a READ or WRITE message.
constexpr uint32_t kIoOverhead = 1024;
constexpr uint32_t kIoAlignment = 4096;
/// The FIND_CALLs in the compound of the negotiation.
constexpr size_t kMaxEarlyQueryCount = 64;

/// Without the client ID and its sequence ID.
nfs::CreateSessionArgs make_create_args() {
  return {.flags = nfs::kSessionBindBackchannel,
          .fore_channel = {.max_request_size = kMaxRecordSize,
                           .max_response_size = kMaxRecordSize,
                           .max_cached_response_size = kMaxCachedReplySize,
                           .max_operations = kMaxOperationCount,
                           .max_requests = Session::kMaxSlotCount},
          .back_channel = {.max_request_size = kMaxCallbackSize,
                           .max_response_size = kMaxCallbackSize,
                           .max_operations = Session::kMaxCallbackOperationCount,
                           .max_requests = Session::kCallbackSlotCount},
          .callback_program = Session::kCallbackProgram,
          .callback_security = {nfs::CallbackSecurity{}}};
}

}  // namespace

/// Asks for the private extensions, then starts reclaim. A server without them answers
/// NFS4ERR_OP_ILLEGAL.
class Session::Negotiation : public Request {
 public:
  explicit Negotiation(Session& session) : session_(session) { priority = Priority::kRecovery; }

  bool encode(CallBuilder& builder) override {
    const CoreOptions& options = session_.context_.options;
    builder.add_operations(nfs::ExtensionsArgs{
        nfs::kAllFeatures &
        ~(session_.context_.options.may_revoke_processes ? 0 : nfs::kFeatureProcessRevocation) &
        ~(options.reports_acls ? 0 : nfs::kFeatureAcls) &
        ~(options.wants_change_reports ? 0
                                       : nfs::kFeatureChangeReports | nfs::kFeatureChangeLeases)});
    builder.add_operations(nfs::SetDeadlineArgs{});  // For its result, the server's time.
    if (options.process_secret != 0) {
      builder.add_operations(
          nfs::RegisterProcessArgs{options.process_secret, options.serves_other_processes});
      // Not after a restart, when all other clients are disconnected too.
      lists_disconnected_ = options.verify_process_exit && !session_.was_ever_ready_;
      if (lists_disconnected_) builder.add_operations(nfs::ListDisconnectedArgs{});
    }
    builder.add_operations(nfs::CheckEpochArgs{session_.server_epoch_, session_.durable_position_},
                           session_.witnessed_entries_.get_report());
    query_count_ = session_.encode_call_queries(builder, kMaxEarlyQueryCount);
    return true;
  }
  void handle_reply(Reply& reply) override {
    session_.features_ = 0;
    if (nfs::ExtensionsResult result; reply.take_result(result)) {
      if (!nfs::has_extensions(result.features)) {
        return session_.listener_.handle_fatal_error(make_errno_error(
            EPROTONOSUPPORT,
            "the server is older than rangefs 0.4.0; upgrade it before its clients"));
      }
      session_.features_ = result.features;
      session_.change_notices_.is_supported = session_.has_feature(nfs::kFeatureChangeReports);
      session_.change_notices_.has_leases = session_.has_feature(nfs::kFeatureChangeLeases);
      // The server has no notice from before this client ID.
      session_.listener_.end_other_change_leases(/*renews_leases=*/true);
      if (session_.listener_.has_open_files()) session_.record_unrecorded_changes();
      session_.max_lock_count_ = result.max_lock_count;
    }
    if (int64_t server_time_ns = 0; reply.take_result(server_time_ns)) {
      session_.server_clock_.add_sample(server_time_ns, send_time, session_.context_.now);
    }
    if (session_.context_.options.process_secret != 0) reply.skip_results(1);
    if (lists_disconnected_) session_.release_dead_clients(reply);
    if (nfs::CheckEpochResult result; reply.take_result(result)) {
      if (result.is_rolled_back) session_.listener_.handle_revocation();
      session_.server_epoch_ = result.current;
      session_.durable_position_ = 0;
      session_.is_epoch_current_ = true;
    }
    if (reply.take_result()) session_.witnessed_entries_.clear_entries();
    // After an error, `start_recovery` asks again.
    session_.decode_call_queries(reply, query_count_);
    session_.start_recovery();
  }
  void handle_failure(const Error& /*error*/) override {
    session_.features_ = 0;
    session_.start_recovery();
  }

 private:
  Session& session_;
  bool lists_disconnected_ = false;
  size_t query_count_ = 0;
};

/// Ends reclaim (RFC 8881 section 18.51) and fetches the lease period and the I/O limits.
class Session::ReclaimCompletion : public Request {
 public:
  explicit ReclaimCompletion(Session& session) : session_(session) {
    priority = Priority::kRecovery;
  }

  bool encode(CallBuilder& builder) override {
    builder.add_operations(nfs::PutRootFhArgs{},
                           nfs::GetAttrArgs{{Attr::kLeaseTime, Attr::kMaxRead, Attr::kMaxWrite}},
                           nfs::ReclaimCompleteArgs{});
    return true;
  }

  void handle_reply(Reply& reply) override {
    nfs::Attributes root;
    reply.skip_results(1);
    reply.take_result(root);
    if (!reply.take_result() && reply.get_status() != Status::kCompleteAlready) {
      if (is_transient(reply.get_status())) return session_.retry_later(shared_from_this());
      return handle_failure(convert_status(reply.get_status()));
    }
    const nfs::ChannelAttributes& limits = session_.limits_;
    const uint32_t message_size = std::min(limits.max_request_size, limits.max_response_size);
    if (root.lease_time == 0 || message_size < kIoOverhead + kIoAlignment) {
      return handle_failure(make_errno_error(EPROTO, "lease_time or message size is too small"));
    }
    uint64_t io_size = std::min(kMaxIoSize, message_size - kIoOverhead);
    for (const uint64_t limit : {root.max_read, root.max_write}) {
      if (limit >= kIoAlignment) io_size = std::min(io_size, limit);
    }
    session_.max_io_size_ = io_size / kIoAlignment * kIoAlignment;
    session_.lease_.restart(send_time, std::chrono::seconds{root.lease_time});
    session_.needs_reclaim_ = false;
    if (session_.was_ever_ready_) ++session_.context_.statistics.recovery_count;
    session_.enter_ready_state();
  }

  void handle_failure(const Error& error) override { session_.listener_.handle_fatal_error(error); }

 private:
  Session& session_;
};

template <typename Args>
void Session::send_setup_call(const Args& args, void (Session::*handler)(Reply&),
                              Request* continuation) {
  CallBuilder builder;
  setup_xid_ = allocate_xid(kMaxSlotCount);
  setup_handler_ = handler;
  begin_call(builder, setup_xid_, nullptr);
  builder.add_operations(args);
  if (continuation != nullptr) continuation->encode(builder);
  ++context_.statistics.message_count;
  context_.effects.send_record(std::as_bytes(std::span{builder.finish_call()}));
}

void Session::handle_setup_reply(Status status, Reply& reply) {
  const auto handler = std::exchange(setup_handler_, nullptr);
  if (reply.get_reader().get_remaining().empty()) {
    // The separate calls may succeed where the RPC layer has refused RESUME_SESSION.
    return handler == &Session::handle_resume_reply ? start_setup() : retry_setup(status);
  }
  (this->*handler)(reply);
}

void Session::start_setup() {
  phase_ = Phase::kSettingUp;
  context_.timers.cancel_timer(setup_timer_);
  if (session_id_) return bind_connection();
  if (namespace_handler_) {
    return send_setup_call(nfs::DescribeNamespaceArgs{}, &Session::handle_namespace_reply);
  }
  if (std::exchange(may_resume_, false)) {
    resume_request_ = std::make_shared<Negotiation>(*this);
    return send_setup_call(nfs::ResumeSessionArgs{make_exchange_args(), make_create_args()},
                           &Session::handle_resume_reply, resume_request_.get());
  }
  send_setup_call(make_exchange_args(), &Session::handle_exchange_reply);
}

nfs::ExchangeIdArgs Session::make_exchange_args() const {
  // The name declares that this client writes through, so the server sends no CB_GETATTR.
  return {.verifier = std::bit_cast<nfs::Verifier>(verifier_),
          .owner = context_.options.client_owner,
          .flags = nfs::kExchangeSupportsReferrals | nfs::kExchangeUseNonPnfs,
          .implementation = nfs::ImplementationId{.domain = kImplementationDomain,
                                                  .name = RANGEFS_NAME_AND_VERSION}};
}

void Session::handle_namespace_reply(Reply& reply) {
  const auto handler = std::exchange(namespace_handler_, nullptr);
  nfs::NamespaceDescription description;
  if (!reply.take_result(description) || description.volumes.empty()) return start_setup();
  handler(description);
  // Every server with this operation has the extensions. Waits are reported to it, and the first
  // report creates the session.
  features_ = nfs::kExtensionsVersion1;
  is_dormant_ = true;
  drop_connection();
}

void Session::retry_setup(Status status) {
  const bool may_succeed_later =
      is_transient(status) || status == Status::kStaleClientid || status == Status::kSeqMisordered;
  // A client that holds state outlasts any error: the server may be repaired within the lease.
  if (!may_succeed_later && !was_ever_ready_) {
    const Error error = convert_status(status);
    const bool is_client_starting =
        context_.options.group_index == 0 && epoch_ == 0 && features_ == 0;
    if (is_client_starting) return listener_.handle_fatal_error(error);
    // Only the waiting calls fail. The next one connects again.
    std::vector<std::shared_ptr<Request>> requests;
    queue_.erase_requests(Priority::kRecovery);
    queue_.end_delays();
    while (auto request = queue_.take_request([](Priority /*priority*/) { return true; })) {
      requests.push_back(std::move(request));
    }
    is_dormant_ = true;
    drop_connection();
    for (const auto& request : requests) request->handle_failure(error);
    return;
  }
  if (is_ready()) return;
  if (status != Status::kAccess && status != Status::kWrongSec) {
    setup_timer_ =
        context_.timers.add_timer(context_.now + kSetupRetryDelay, [this] { start_setup(); });
    return;
  }
  // A connection's rights are constant. A new one may have another certificate, address or user.
  Duration delay = kSetupRetryDelay;
  if (context_.effects.has_user_changed()) {
    // A server on this host checks the credentials against the socket's owner, so the process needs
    // its original user ID again.
    if (!is_lease_valid()) {
      return listener_.handle_fatal_error(make_errno_error(
          EACCES,
          "cannot reconnect: the effective user ID has changed since the client connected"));
    }
  } else if (std::exchange(was_refused_, true)) {
    expire_lease();
    delay = kRefusalRetryDelay;
  }
  setup_timer_ = context_.timers.add_timer(context_.now + delay, [this] { drop_connection(); });
}

void Session::expire_lease() {
  lease_.expire(context_.now);
  update_lease_state();
}

void Session::bind_connection() {
  // RFC 8881 section 2.10.3.1: SEQUENCE alone would not bind the backchannel.
  last_bind_time_ = context_.now;
  send_setup_call(nfs::BindConnToSessionArgs{.session_id = *session_id_},
                  &Session::handle_bind_reply);
}

void Session::handle_bind_reply(Reply& reply) {
  if (!reply.take_result()) {
    if (is_transient(reply.get_status())) return retry_setup(reply.get_status());
    discard_session();
    return start_setup();
  }
  if (phase_ == Phase::kBound) return;
  phase_ = Phase::kBound;
  retransmit_calls();
  if (!needs_reclaim_) enter_ready_state();
}

// The server may have started without its data disk. Its own store still has this client's locks.
void Session::refuse_other_store() {
  if (!std::exchange(is_other_store_reported_, true)) {
    context_.effects.report_event(
        {.type = EventType::kDisconnected,
         .detail = "the server has another store; waiting for the previous one"});
  }
  setup_timer_ = context_.timers.add_timer(context_.now + kOtherStoreRetryDelay,
                                           [this] { drop_connection(); });
}

bool Session::adopt_client_id(const nfs::ExchangeIdResult& result) {
  if (!context_.effects.is_expected_store(result.server_scope)) {
    refuse_other_store();
    return false;
  }
  if (epoch_ != 0 && result.server_scope != server_scope_) {
    // The scope of a rangefs server is its store ID. The root group's referrals name the others'.
    if (is_server_rangefs_ && context_.options.group_index == 0) {
      refuse_other_store();
      return false;
    }
    // RFC 8881 section 8.4.2.1: state can be reclaimed only within one server scope.
    listener_.handle_revocation();
  }
  is_other_store_reported_ = false;
  server_scope_ = result.server_scope;
  is_server_rangefs_ =
      result.implementation && result.implementation->name == nfs::kImplementationName;
  if ((result.flags & nfs::kExchangeConfirmed) == 0 || result.client_id != client_id_) {
    needs_reclaim_ = true;
  }
  client_id_ = result.client_id;
  return true;
}

bool Session::adopt_session(const nfs::CreateSessionResult& result) {
  session_id_ = result.session_id;
  session_identity_ = context_.effects.get_own_identity();
  limits_ = result.fore_channel;
  limits_.max_requests = std::min(limits_.max_requests, kMaxSlotCount);
  phase_ = Phase::kBound;
  silence_.reset_timeout();
  if (!needs_reclaim_) {
    resolve_calls([this] { enter_ready_state(); });
    return false;
  }
  ++epoch_;
  // A timer of the previous recovery may have queued a RECLAIM_COMPLETE since its session ended.
  queue_.erase_requests(Priority::kRecovery);
  // Until the negotiation ends, new calls expect the features that the server had.
  if (!is_server_rangefs_) features_ = 0;
  is_epoch_current_ = false;
  server_clock_ = {};
  listener_.erase_server_state();
  return true;
}

void Session::handle_exchange_reply(Reply& reply) {
  nfs::ExchangeIdResult result;
  if (!reply.take_result(result)) return retry_setup(reply.get_status());
  if (!adopt_client_id(result)) return;
  nfs::CreateSessionArgs args = make_create_args();
  args.client_id = client_id_;
  args.sequence_id = result.sequence_id;
  send_setup_call(args, &Session::handle_create_reply);
}

void Session::handle_create_reply(Reply& reply) {
  nfs::CreateSessionResult result;
  if (!reply.take_result(result)) return retry_setup(reply.get_status());
  if (!adopt_session(result)) return;
  if (!is_server_rangefs_) return start_recovery();
  submit(std::make_shared<Negotiation>(*this));
}

void Session::handle_resume_reply(Reply& reply) {
  const std::shared_ptr<Request> negotiation = std::move(resume_request_);
  nfs::ResumeSessionResult result;
  // The separate calls know what to do about each error.
  if (!reply.take_result(result)) return start_setup();
  if ((result.sequence.status_flags & nfs::kSequenceHasDurablePosition) != 0) {
    reply.take_durable_position();
  }
  if (!adopt_client_id(result.exchange)) return;
  ++slots_[slots_.find_free_index()].sequence_id;
  if (adopt_session(result.create)) negotiation->handle_reply(reply);
}

void Session::start_recovery() {
  resolve_calls([this] { listener_.start_reclaim(); });
}

void Session::complete_reclaim() { submit(make_reclaim_completion()); }

std::shared_ptr<Request> Session::make_reclaim_completion() {
  return std::make_shared<ReclaimCompletion>(*this);
}

void Session::enter_ready_state() {
  was_ever_ready_ = true;
  was_refused_ = false;
  if (std::exchange(is_outage_reported_, false)) context_.report_event(EventType::kRecovered);
}

void Session::destroy_when_idle(std::function<void()> on_done) {
  if (abort_error_) return on_done();
  on_destroyed_ = std::move(on_done);
  queue_.end_delays();
}

bool Session::has_requests() const {
  return has_calls_in_flight() || !queue_.is_empty() || !unresolved_calls_.empty();
}

bool Session::needs_connection() const {
  return phase_ != Phase::kAborted && (!is_dormant_ || has_requests());
}

TimePoint Session::get_idle_deadline() const {
  if (!idle_timeout_ || !is_ready() || is_destroying_ || listener_.has_open_files() ||
      has_requests()) {
    return TimePoint::max();
  }
  return last_activity_time_ + *idle_timeout_;
}

void Session::destroy_if_idle() {
  if (!on_destroyed_ || is_destroying_ || has_requests()) return;
  if (is_ready()) return start_destruction();
  // A restarted server would keep the files of this client's recovery records in grace.
  if (was_ever_ready_ && context_.now < last_activity_time_ + kMaxUnusedRecordAge) return;
  // The client ID is left to expire: it holds no state.
  std::exchange(on_destroyed_, nullptr)();
}

void Session::start_destruction() {
  is_destroying_ = true;
  silence_.record_progress(context_.now);
  send_setup_call(nfs::DestroySessionArgs{*session_id_}, &Session::handle_destroy_session_reply);
}

void Session::finish_destruction() {
  discard_session();
  ++verifier_;
  is_dormant_ = needs_reclaim_ = true;
  is_destroying_ = was_ever_ready_ = false;
}

void Session::handle_destroy_session_reply(Reply& /*reply*/) {
  send_setup_call(nfs::DestroyClientidArgs{client_id_}, &Session::handle_destroy_client_reply);
}

void Session::handle_destroy_client_reply(Reply& /*reply*/) { drop_connection(); }

}  // namespace rangefs::client

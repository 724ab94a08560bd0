#include "client/session/session.h"

#include <cerrno>

#include "client/session/errors.h"
#include "wire/change_types.h"

namespace rangefs::client {
namespace {

using namespace std::chrono_literals;
using nfs::Status;

constexpr uint32_t kRevocationFlags =
    nfs::kSequenceExpiredAllStateRevoked | nfs::kSequenceExpiredSomeStateRevoked |
    nfs::kSequenceAdminStateRevoked | nfs::kSequenceRecallableStateRevoked;
constexpr uint32_t kBackchannelFlags = nfs::kSequenceCbPathDown | nfs::kSequenceCbPathDownSession;

constexpr Duration kMaxRetryDelay = 128ms;
constexpr Duration kInProgressRetryDelay = 20ms;
constexpr Duration kMinRebindInterval = 1s;
/// A call that is younger has no SET_CALL_AGE.
constexpr Duration kMinReportedCallAge = 20ms;
constexpr Duration kDelayedAcknowledgementTimeout = 40ms;
/// Upper bounds on the RPC header, SEQUENCE, PUTFH and one final operation.
constexpr size_t kCallOverhead = 1024;
constexpr size_t kReplyOverhead = 256;

}  // namespace

/// A lone SEQUENCE: renews the lease and shows that the server is alive.
class Session::Probe : public Request {
 public:
  explicit Probe(Session& session) : session_(session) { priority = Priority::kRecovery; }
  bool encode(CallBuilder& /*builder*/) override { return true; }
  void handle_reply(Reply& /*reply*/) override {
    session_.silence_.end_probe();
    // The probe may have overtaken a large write that a slow link has yet to carry.
    if (session_.slots_.get_storage_count() == 0) session_.silence_.reset_timeout();
  }
  // The probe stays outstanding, so the connection is dropped at the silence deadline.
  void handle_failure(const Error& /*error*/) override {}

 private:
  Session& session_;
};

Session::Session(CoreContext& context, SessionListener& listener)
    : context_(context), listener_(listener), verifier_(context.options.verifier) {
  default_credentials_ = encode_credentials(context.options.credentials);
}

EncodedCredentials Session::encode_credentials(const Caller& caller) const {
  if (!caller) return default_credentials_;
  std::string machine_name = context_.options.machine_name;
  if (caller->process_id != 0) {
    const auto process = context_.effects.describe_process(caller->process_id);
    machine_name +=
        " pid " + std::to_string(process.process_id) + nfs::format_process_details(process);
  }
  AuthSys body{.machine_name = machine_name, .uid = caller->uid, .gid = caller->gid};
  const size_t group_count = std::min(caller->groups.size(), AuthSys::kMaxGroupCount);
  body.groups.assign(caller->groups.begin(), caller->groups.begin() + group_count);
  CallCredentials credentials{encode_xdr(body)};
  if (group_count < caller->groups.size()) {
    credentials.all_groups = {caller->gid, caller->groups};
    credentials.all_groups->groups.resize(
        std::min(caller->groups.size(), nfs::SetGroupsArgs::kMaxGroupCount));
  }
  return std::make_shared<const CallCredentials>(std::move(credentials));
}

size_t Session::get_operation_budget(size_t argument_size, size_t result_size) const {
  const auto divide = [](size_t limit, size_t overhead, size_t size) {
    return limit > overhead + size ? (limit - overhead) / size : 1;
  };
  return std::min({divide(limits_.max_operations, is_server_rangefs_ ? 7 : 3, 1),
                   divide(limits_.max_request_size, kCallOverhead, argument_size),
                   divide(limits_.max_cached_response_size, kReplyOverhead, result_size)});
}

void Session::expect_new_primary() {
  if (session_id_) discard_session();
  may_resume_ = was_ever_ready_;
}

void Session::handle_connect() {
  if (phase_ == Phase::kAborted) return;
  is_dormant_ = false;
  connect_time_ = last_activity_time_ = context_.now;
  silence_.record_progress(context_.now);
  if (was_ever_ready_) ++context_.statistics.reconnect_count;
  start_setup();
}

void Session::handle_disconnect() {
  if (phase_ == Phase::kAborted) return;
  phase_ = Phase::kDisconnected;
  may_resume_ = false;
  const bool was_setup_call_pending = std::exchange(setup_handler_, nullptr) != nullptr;
  silence_.end_probe();
  context_.timers.cancel_timer(setup_timer_);
  for (Slot& slot : slots_) context_.timers.cancel_timer(slot.resend_timer);
  if (is_destroying_) {
    if (!on_destroyed_ || !was_setup_call_pending) return finish_destruction();
    is_destroying_ = false;  // `destroy_if_idle` decides whether to try again.
    return discard_session();
  }
  if (was_ever_ready_ && !std::exchange(is_outage_reported_, true)) {
    context_.report_event(EventType::kDisconnected);
  }
}

void Session::drop_connection() {
  context_.effects.drop_connection();
  handle_disconnect();
}

void Session::submit(std::shared_ptr<Request> request) { queue_.push_back(std::move(request)); }

void Session::fail_path_requests() {
  const auto requests = queue_.take_requests([](const Request& request) {
    return request.starts_at_root && request.send_time == TimePoint{};
  });
  std::vector<std::shared_ptr<Request>> sent_requests;
  const auto add_request = [&](const std::shared_ptr<Request>& request) {
    if (request && request->starts_at_root) sent_requests.push_back(request);
  };
  queue_.visit_requests(add_request);
  for (const Slot& slot : slots_) add_request(slot.request);
  const Error error = convert_status(Status::kMoved);
  for (const auto& request : requests) request->handle_failure(error);
  for (const auto& request : sent_requests) request->abandon_query(error);
}

void Session::retry_later(std::shared_ptr<Request> request) {
  // The time for which the server parked the request counts toward the backoff.
  const Duration backoff = 1ms * (1 << std::min(request->retry_count++, 10U));
  const TimePoint retry_time = request->send_time + std::min(backoff, kMaxRetryDelay);
  if (retry_time <= context_.now) return submit(std::move(request));
  queue_.delay_request(std::move(request), retry_time);
}

bool Session::may_send(Priority priority) const {
  if (is_destroying_ || !(priority == Priority::kRecovery ? phase_ == Phase::kBound : is_ready())) {
    return false;
  }
  if (priority == Priority::kUrgent && !listener_.may_release_state()) return false;
  if (priority == Priority::kStorage && 2 * slots_.get_storage_count() >= limits_.max_requests)
    return false;
  // One slot is kept for lease renewal and one for returns, which parked requests must not block.
  const size_t reserved_count = std::min<size_t>(static_cast<size_t>(priority), 2);
  const size_t busy_count = slots_.get_busy_count();
  return busy_count == 0 || busy_count + reserved_count < limits_.max_requests;
}

void Session::dispatch_requests() {
  const auto is_permitted = [this](Priority priority) {
    return abort_error_ || may_send(priority);
  };
  while (std::shared_ptr<Request> request = queue_.take_request(is_permitted)) {
    if (abort_error_) {
      request->handle_failure(*abort_error_);
    } else if (request->cancellation != nullptr && request->cancellation->error) {
      request->handle_failure(Error{*request->cancellation->error});
    } else {
      send_request(std::move(request));
    }
  }
}

size_t Session::count_requests(Priority last_priority) const {
  const auto is_counted = [&](const std::shared_ptr<Request>& request) {
    return request && request->priority != Priority::kRecovery &&
           request->priority <= last_priority;
  };
  return std::ranges::count_if(slots_, is_counted, &Slot::request) +
         std::ranges::count_if(unresolved_calls_, is_counted, &UnresolvedCall::request) +
         queue_.count_requests(is_counted);
}

bool Session::awaits_delegation() const {
  return std::ranges::any_of(
      slots_, [](const Slot& slot) { return slot.request && slot.request->requests_delegation; });
}

bool Session::awaits_shutdown_progress() const {
  const auto is_counted = [](const Slot& slot) {
    return slot.request && slot.request->retry_count == 0 &&
           dynamic_cast<const Probe*>(slot.request.get()) == nullptr;
  };
  return is_destroying_ || (phase_ == Phase::kBound && std::ranges::any_of(slots_, is_counted));
}

void Session::begin_call(CallBuilder& builder, uint32_t xid, const EncodedCredentials& caller,
                         uint32_t minor_version) {
  builder.begin_call(xid, {AuthFlavor::kSys, (caller ? caller : default_credentials_)->body},
                     minor_version);
}

void Session::encode_call_age(Slot& slot, Request& request) {
  // An outage is not a wait for a recall.
  request.wait_start_time = std::max(request.wait_start_time.value_or(context_.now), connect_time_);
  const Duration age = context_.now - *request.wait_start_time;
  slot.has_call_age = age >= kMinReportedCallAge && has_extensions();
  if (!slot.has_call_age) return;
  slot.call.add_operations(
      nfs::SetCallAgeArgs{static_cast<uint32_t>(std::min<int64_t>(age / 1ms, UINT32_MAX))});
}

TimePoint Session::select_deadline(Slot& slot, const Request& request) {
  const TimePoint lock_deadline = listener_.get_write_deadline();
  const TimePoint deadline = std::min(lock_deadline, start_effect_window(request));
  if (lock_deadline == TimePoint::max() || !listener_.has_change_window()) return deadline;
  // One late attempt can be due to an outage, or to an old sample of the server's clock.
  if (request.late_count >= 2 || !has_extensions()) {
    listener_.end_change_window();
    return deadline;
  }
  slot.has_change_window = context_.now + kChangeWindow < deadline;
  return std::min(deadline, context_.now + kChangeWindow);
}

void Session::encode_call_context(Slot& slot, Request& request) {
  slot.has_groups = slot.has_call_age = slot.has_deadline = slot.has_change_window = false;
  if (request.priority == Priority::kRecovery) return;
  const auto& groups =
      (request.credentials ? request.credentials : default_credentials_)->all_groups;
  slot.has_groups = groups && has_extensions();
  if (slot.has_groups) slot.call.add_operations(*groups);
  encode_call_age(slot, request);
  const TimePoint deadline = select_deadline(slot, request);
  slot.has_deadline = deadline != TimePoint::max() && has_extensions();
  if (!slot.has_deadline) return;
  slot.server_deadline_ns = context_.now < deadline ? server_clock_.convert_deadline(deadline) : 0;
  slot.call.add_operations(nfs::SetDeadlineArgs{slot.server_deadline_ns});
}

void Session::decode_call_context(const Slot& slot, Reply& reply) {
  if (slot.has_groups) reply.skip_results(1);
  if (slot.has_call_age) reply.skip_results(1);
  int64_t server_time_ns = 0;
  const bool has_sample = slot.has_deadline && reply.take_result(server_time_ns);
  if (has_sample) server_clock_.add_sample(server_time_ns, slot.request->send_time, context_.now);
  const bool was_late = has_sample && server_time_ns >= slot.server_deadline_ns;
  slot.request->late_count = was_late && slot.has_change_window ? slot.request->late_count + 1 : 0;
  end_effect_window(*slot.request, was_late);
}

void Session::send_request(std::shared_ptr<Request> request) {
  const uint32_t slot_index = slots_.find_free_index();
  Slot& slot = slots_[slot_index];
  const uint32_t highest_index = std::max(slots_.get_highest_busy_index(), slot_index);
  slot.xid = allocate_xid(slot_index);
  begin_call(slot.call, slot.xid, request->credentials, request->minor_version);
  slot.call.add_operations(nfs::SequenceArgs{.session_id = *session_id_,
                                             .sequence_id = slot.sequence_id,
                                             .slot_id = slot_index,
                                             .highest_slot_id = highest_index,
                                             .cache_this = !request->is_idempotent});
  encode_call_context(slot, *request);
  slot.call_serial = 0;
  if (request->is_recorded && has_extensions()) {
    slot.call_serial =
        request->fixed_call_serial != 0 ? request->fixed_call_serial : allocate_call_serial();
    slot.call.add_operations(nfs::TagCallArgs{slot.call_serial});
  }
  if (!request->encode(slot.call)) return;
  RANGEFS_CHECK(request->is_recorded || !slot.call.has_mutation());
  if (slot.call.is_fenced()) return request->handle_failure(make_fence_error());
  // A server may close the connection instead of answering, and the call would be resent forever.
  if (slot.call.get_size() - kRecordMarkerSize > limits_.max_request_size) {
    return request->handle_failure(convert_status(Status::kReqTooBig));
  }
  if (!has_calls_in_flight()) {
    silence_.record_first_call(context_.now, context_.options.failover_timeout / 2);
  }
  // An open or a lock is followed by the work that it is for.
  if (request->priority == Priority::kNormal && !request->is_idempotent &&
      context_.now >= silence_.get_last_receive_time() + kDelayedAcknowledgementTimeout) {
    context_.effects.expect_next_call();
  }
  request->send_time = context_.now;
  has_sent_mutation_ = has_sent_mutation_ || request->is_recorded;
  slots_.occupy_slot(std::move(request));
  ++context_.statistics.message_count;
  context_.effects.send_record(std::as_bytes(std::span{slot.call.finish_call()}));
}

void Session::retransmit_call(Slot& slot) {
  // RFC 8881 section 2.10.6.2: the same slot, sequence ID and arguments.
  slot.is_retransmitted = true;
  ++context_.statistics.retransmission_count;
  context_.effects.send_record(std::as_bytes(std::span{slot.call.finish_call()}));
}

void Session::retransmit_calls() {
  const auto is_write = [](const Slot& slot) {
    return slot.request && slot.request->priority == Priority::kStorage;
  };
  const bool has_other_call = std::ranges::any_of(
      slots_, [&](const Slot& slot) { return slot.request && !is_write(slot); });
  for (Slot& slot : slots_) {
    if (slot.request && !is_write(slot)) retransmit_call(slot);
  }
  if (!has_other_call && slots_.get_storage_count() > 0 && may_send(Priority::kRecovery)) {
    send_request(std::make_shared<Probe>(*this));
  }
  for (Slot& slot : slots_) {
    if (is_write(slot)) retransmit_call(slot);
  }
}

std::shared_ptr<Request> Session::release_slot(uint32_t slot_index) {
  context_.timers.cancel_timer(slots_[slot_index].resend_timer);
  return slots_.release_slot(slot_index);
}

void Session::handle_reply(uint32_t xid, XdrReader& reader) {
  const uint32_t index = xid % kXidIndexCount;
  const bool is_setup_reply = setup_handler_ != nullptr && xid == setup_xid_;
  const Slot* const slot = slots_.find_busy_slot(index);
  if (!is_setup_reply && (slot == nullptr || slot->xid != xid || phase_ != Phase::kBound)) return;
  const auto header = reader.read_value<ReplyHeader>();
  Status status = Status::kBadXdr;
  if (header.is_success()) {
    status = reader.read_value<nfs::CompoundReplyHeader>().status;
  } else if (header.status == ReplyStatus::kDenied) {
    status = header.auth_status == AuthStatus::kTooWeak ? Status::kWrongSec : Status::kAccess;
  }
  if (!reader.is_valid()) return drop_connection();
  Reply reply{reader};
  if (is_setup_reply) return handle_setup_reply(status, reply);
  if (reader.get_remaining().empty()) return handle_sequence_error(index, status);
  handle_slot_reply(index, status, reply);
}

void Session::handle_slot_reply(uint32_t slot_index, Status status, Reply& reply) {
  nfs::SequenceResult sequence;
  if (!reply.take_result(sequence)) return handle_sequence_error(slot_index, reply.get_status());
  if ((sequence.status_flags & kRevocationFlags) != 0 && !needs_reclaim_) {
    // A new verifier makes the server release whatever remains (RFC 8881 section 8.4.1).
    ++verifier_;
    listener_.handle_revocation();
    discard_session();
    return start_setup();
  }
  // The client was revoked during the call. As after a lost reply, its reclaim shows what is lost.
  if (status == Status::kExpired && has_extensions() && !needs_reclaim_) {
    return handle_sequence_error(slot_index, status);
  }

  if ((sequence.status_flags & nfs::kSequenceHasDurablePosition) != 0) {
    const uint64_t position = reply.take_durable_position();
    if (is_epoch_current_) durable_position_ = std::max(durable_position_, position);
  }
  // Before the reply is handled, so that no grant in it is used without the notice.
  if (context_.options.wants_change_reports) handle_change_flags(sequence.status_flags);

  Slot& slot = slots_[slot_index];
  ++slot.sequence_id;
  reply.is_retransmitted = slot.is_retransmitted;
  decode_call_context(slot, reply);
  if (slot.call_serial != 0) reply.skip_results(1);
  const auto deferred_actions = std::move(slot.deferred_actions);
  const std::shared_ptr<Request> request = release_slot(slot_index);
  if (request->priority != Priority::kRecovery) {
    last_activity_time_ = context_.now;
    silence_.require_progress_after(context_.now + kMaxUnusedRecordAge);
  }
  // A client that writes without a pause sends no probe that would reset the timeout.
  if (context_.now < request->send_time + get_silence_timeout() / 2 &&
      (request->priority == Priority::kStorage || slots_.get_storage_count() == 0)) {
    silence_.reset_timeout();
  }
  // A restarted server can still refuse a reclaim, so its replies do not extend the old locks.
  if (!needs_reclaim_) lease_.renew(request->send_time);
  if (is_transient(status) || status == Status::kDenied) check_for_dead_clients(*request);
  if (status == Status::kDenied || status == Status::kGrace) request->wait_start_time.reset();
  if (status == Status::kRetryUncachedRep) {
    submit(request);
  } else {
    request->handle_reply(reply);
  }
  for (const auto& action : deferred_actions) action();
  update_lease_state();
  if ((sequence.status_flags & kBackchannelFlags) != 0 && is_ready() && setup_handler_ == nullptr &&
      context_.now >= last_bind_time_ + kMinRebindInterval) {
    bind_connection();
  }
}

void Session::handle_change_flags(uint32_t status_flags) {
  const bool has_notice = (status_flags & nfs::kSequenceHasNoNotice) == 0;
  const bool has_lease = (status_flags & nfs::kSequenceHasChangeLease) != 0;
  if (!has_lease) ++change_notices_.recall_count;
  // A server without the feature forwards no notice, so each of its replies counts as one.
  const bool has_leases = has_feature(nfs::kFeatureChangeLeases);
  if (has_notice) listener_.end_other_change_leases(/*renews_leases=*/has_leases);
  if (!has_feature(nfs::kFeatureChangeReports)) return;
  if ((status_flags & nfs::kSequenceFilesChanged) != 0) ++change_notices_.count;
  if ((status_flags & nfs::kSequenceWatchTriggered) != 0 || (has_notice && has_leases)) {
    context_.effects.report_changed_files(context_.options.group_index);
  }
}

void Session::handle_sequence_error(uint32_t slot_index, Status status) {
  switch (status) {
    case Status::kDelay: {  // The original of a retransmitted call is still executing.
      Slot& slot = slots_[slot_index];
      context_.timers.cancel_timer(slot.resend_timer);
      slot.resend_timer = context_.timers.add_timer(context_.now + kInProgressRetryDelay,
                                                    [this, &slot] { retransmit_call(slot); });
      return;
    }
    case Status::kConnNotBoundToSession:
      return drop_connection();
    case Status::kBadSession:
    case Status::kDeadSession:
    case Status::kStaleClientid:
    case Status::kExpired:
    case Status::kSeqMisordered:
    case Status::kSeqFalseRetry:
    case Status::kBadSlot:
    case Status::kBadHighSlot:
      discard_session();
      return start_setup();
    default:  // The slot's sequence ID did not advance (RFC 8881 section 2.10.6.1.2).
      slots_[slot_index].deferred_actions.clear();
      release_slot(slot_index)->handle_failure(convert_status(status));
  }
}

void Session::discard_session() {
  std::vector<UnresolvedCall> calls;
  for (uint32_t index = 0; index < slots_.size(); ++index) {
    if (slots_[index].request)
      calls.push_back({index, slots_[index].call_serial, release_slot(index), session_identity_});
  }
  std::stable_sort(calls.begin(), calls.end(), [](const auto& left, const auto& right) {
    return left.request->send_time > right.request->send_time;
  });
  for (UnresolvedCall& call : calls) {
    if (call.serial != 0) {
      unresolved_calls_.push_back(std::move(call));
    } else {
      call.request->may_have_executed = true;
      queue_.push_front(std::move(call.request));
    }
  }
  queue_.erase_requests(Priority::kRecovery);
  slots_ = {};
  session_id_.reset();
  silence_.end_probe();
}

bool Session::defer_until_reply(const std::vector<nfs::ReferringCallList>& calls,
                                std::function<void()> action) {
  for (const nfs::ReferringCallList& list : calls) {
    if (list.session_id != session_id_) continue;
    for (const nfs::ReferringCall& call : list.calls) {
      Slot* const slot = slots_.find_busy_slot(call.slot_id);
      if (slot == nullptr || slot->sequence_id != call.sequence_id) continue;
      slot->deferred_actions.push_back(std::move(action));
      return true;
    }
  }
  return false;
}

Status Session::check_callback_session(const nfs::SessionId& session_id) const {
  if (session_id == session_id_) return Status::kOk;
  // The callback can overtake the reply that creates the session.
  const bool is_creating = setup_handler_ == &Session::handle_create_reply ||
                           setup_handler_ == &Session::handle_resume_reply;
  return is_creating ? Status::kDelay : Status::kBadSession;
}

void Session::record_unrecorded_changes() {
  if (!has_feature(nfs::kFeatureChangeReports)) return;
  ++change_notices_.gap_count;
  ++change_notices_.count;
  context_.effects.report_changed_files(context_.options.group_index);
}

bool Session::is_lease_valid() const { return context_.now < lease_.get_deadline(); }

void Session::call_when_lease_valid(std::function<void()> action) {
  if (is_lease_valid() || abort_error_) return action();
  lease_waiters_.push_back(std::move(action));
}

void Session::update_lease_state() {
  if (!was_ever_ready_ || abort_error_) return;
  const bool is_expired = context_.now >= lease_.get_deadline();
  if (std::exchange(is_expiry_reported_, is_expired) != is_expired) {
    is_expired ? context_.report_event(EventType::kLeaseExpired)
               : listener_.handle_restored_lease();
  }
  if (is_expired || lease_waiters_.empty()) return;
  for (const auto& action : std::exchange(lease_waiters_, {})) action();
}

TimePoint Session::get_probe_time() const {
  if (!is_ready() || silence_.is_probing() || is_destroying_) return TimePoint::max();
  const Duration failover_timeout = context_.options.failover_timeout;
  // Without an open file, a call or a recovery record, nobody waits for this client to notice a
  // failover.
  const bool has_state = listener_.has_open_files() || silence_.awaits_required_progress();
  if (failover_timeout <= Duration::zero() ||
      (!has_calls_in_flight() && (!has_state || context_.effects.expects_failover_notice()))) {
    return lease_.get_next_renewal_time();
  }
  // A caller that waits should reach the successor as soon as that serves.
  const TimePoint call_probe_time = has_calls_in_flight()
                                        ? silence_.get_wait_start_time() + failover_timeout / 4
                                        : TimePoint::max();
  return std::min({lease_.get_next_renewal_time(), silence_.get_probe_time(failover_timeout / 2),
                   call_probe_time});
}

TimePoint Session::get_silence_deadline() const {
  if (phase_ == Phase::kDisconnected || phase_ == Phase::kAborted) return TimePoint::max();
  if (is_ready() && !silence_.is_probing() && !is_destroying_) return TimePoint::max();
  return silence_.get_drop_time(get_silence_timeout());
}

Duration Session::get_silence_timeout() const {
  const Duration timeout = context_.options.failover_timeout / (silence_.is_probing() ? 2 : 1);
  return timeout > Duration::zero() ? timeout : lease_.get_renewal_interval();
}

TimePoint Session::get_next_deadline() const {
  const bool awaits_expiry = was_ever_ready_ && !is_expiry_reported_ && !abort_error_;
  return std::min({get_probe_time(), get_silence_deadline(), get_idle_deadline(),
                   awaits_expiry ? lease_.get_deadline() : TimePoint::max()});
}

void Session::handle_timer() {
  update_lease_state();
  if (context_.now >= get_silence_deadline()) {
    silence_.double_timeout();
    drop_connection();
  } else if (context_.now >= get_idle_deadline()) {
    start_destruction();
  } else if (context_.now >= get_probe_time()) {
    silence_.begin_probe(context_.now);
    submit(std::make_shared<Probe>(*this));
  }
}

void Session::abort(const Error& error) {
  if (abort_error_) return;
  discard_session();
  abandon_resolution();
  abort_error_ = error;
  phase_ = Phase::kAborted;
  setup_handler_ = nullptr;
  context_.timers.cancel_timer(setup_timer_);
  queue_.end_delays();
  for (const auto& action : std::exchange(lease_waiters_, {})) action();
  if (on_destroyed_) std::exchange(on_destroyed_, nullptr)();
}

}  // namespace rangefs::client

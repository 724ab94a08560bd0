#include "state/operations/compound_runner.h"

#include "state/access/access_events.h"
#include "state/access/authorization.h"
#include "state/arbitration/access_review.h"
#include "state/arbitration/holders.h"
#include "state/delegation/witnessed_opens.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/model/file_waits.h"
#include "state/model/filehandles.h"
#include "state/operations/reply_dependencies.h"
#include "state/operations/snapshot_operations.h"
#include "state/session/change_reports.h"

namespace rangefs {
namespace {

using nfs::Op;
using RunState = Compound::RunState;

constexpr size_t kMaxTagSize = 1024;

bool is_reclaim(const auto& /*args*/) { return false; }
bool is_reclaim(const nfs::LockArgs& args) { return args.is_reclaim; }
bool is_reclaim(const nfs::OpenArgs& args) { return args.claim.type == nfs::ClaimType::kPrevious; }
bool is_reclaim(const nfs::WantDelegationArgs& args) {
  return args.claim.type == nfs::ClaimType::kPrevious;
}

template <typename Args>
Status decode_and_execute(Compound& compound, XdrReader& reader, bool needs_file) {
  Args args;
  if (!reader(args)) return Status::kBadXdr;
  if (needs_file && compound.current.file_id == 0) return Status::kNoFileHandle;
  if (needs_file && compound.current.is_referral) return Status::kMoved;
  const bool uses_file = needs_file || (Args::kOp == Op::kGetAttr && compound.current.file_id != 0);
  if (uses_file && is_snapshot_operation(compound, Args::kOp, get_entry_name(args))) {
    return finish_snapshot_operation(compound, Args::kOp, execute_in_snapshot(compound, args));
  }
  Status status =
      uses_file && !compound.has_full_access ? authorize_operation(compound, args) : Status::kOk;
  const FileId file_id = compound.current.file_id;
  const FileType type = compound.current.type;
  KernelClientGuard guard{compound};
  if (status == Status::kOk) status = guard.check_operation(args);
  if (status == Status::kOk) status = execute_operation(compound, args);
  if (is_reclaim(args)) status = guard.check_reclaim(Args::kOp, status);
  if (needs_file) require_durable_inputs(compound, Args::kOp, file_id, type, status);
  if (status != Status::kOk) record_if_refused(compound, Args::kOp, status, get_entry_name(args));
  constexpr bool kMayDelegate = Args::kOp == Op::kOpen || Args::kOp == Op::kWantDelegation ||
                                Args::kOp == Op::kRangeGet || Args::kOp == Op::kWindowGet;
  if (status == Status::kOk && (kMayDelegate || is_reclaim(args))) review_current_file(compound);
  if (status != Status::kOk && status != kSuspended && status != Status::kDelay &&
      is_reclaim(args)) {
    compound.get_server().observer.record_refused_reclaim(
        {compound.get_client().name, compound.current.file_id, format_status(status)});
  }
  return status;
}

bool is_legal(Op op, uint32_t minor_version) {
  if (is_private(op)) return true;
  return op >= Op::kAccess &&
         op <= (minor_version == 1 ? Op::kReclaimComplete : Op::kLastOfMinorVersion2);
}

/// RFC 8881 sections 18.34.3 and 18.46.3.
Status check_position(const Compound& compound, Op op) {
  if (compound.operation_index > 0) {
    if (op == Op::kSequence || op == Op::kResumeSession) return Status::kSequencePos;
    return op == Op::kBindConnToSession ? Status::kNotOnlyOp : Status::kOk;
  }
  switch (op) {
    case Op::kSequence:
    case Op::kResumeSession:
      return Status::kOk;
    case Op::kExchangeId:
    case Op::kCreateSession:
    case Op::kDestroySession:
    case Op::kBindConnToSession:
    case Op::kDestroyClientid:
    case Op::kDescribeNamespace:
      return compound.operation_count == 1 ? Status::kOk : Status::kNotOnlyOp;
    default:
      return Status::kOpNotInSession;
  }
}

Status dispatch_operation(Compound& compound, Op op, XdrReader& reader) {
  if (!reader.is_valid()) return Status::kBadXdr;
  if (op == Op::kIllegal) return Status::kOpIllegal;
  RANGEFS_RETURN_IF_ERROR(check_position(compound, op));
  if (compound.is_replay) return Status::kRetryUncachedRep;
  // A request that was waiting when its client was revoked must not take effect afterwards.
  if (compound.session && (compound.get_client().is_revoked || compound.get_client().is_fenced)) {
    return Status::kExpired;
  }
  // The retry has the client's new rights.
  if (compound.progress.was_suspended && compound.connection->is_access_outdated) {
    return Status::kDelay;
  }
  switch (op) {
#define RANGEFS_DISPATCH_WITHOUT_FILE(Args) \
  case nfs::Args::kOp:                      \
    return decode_and_execute<nfs::Args>(compound, reader, false);
#define RANGEFS_DISPATCH_ON_FILE(Args) \
  case nfs::Args::kOp:                 \
    return decode_and_execute<nfs::Args>(compound, reader, true);
    RANGEFS_OPERATIONS_WITHOUT_FILE(RANGEFS_DISPATCH_WITHOUT_FILE)
    RANGEFS_OPERATIONS_ON_FILE(RANGEFS_DISPATCH_ON_FILE)
    case Op::kPutPubFh:
      return execute_operation(compound, nfs::PutRootFhArgs{});
    case Op::kSetSsv:
      return Status::kInval;  // No client ID uses SP4_SSV (RFC 8881 section 18.47.3).
    default:
      return Status::kNotSupp;
  }
}

/// File data can fill only half of a host's reply caches. A client reads it again without the
/// cache, whereas a refused transfer, reclaim or new slot could cost it its locks.
bool has_reply_cache_space(const HostUsage& host, Op op) {
  const bool has_file_data = op == Op::kRead || op == Op::kRangeRead || op == Op::kLeaseRecord;
  return has_file_data ? host.reply_cache_bytes < HostUsage::kMaxReplyCacheBytes / 2
                       : !host.is_reply_cache_full();
}

Status check_reply_size(const Compound& compound, Op op) {
  if (!compound.session) return Status::kOk;
  const nfs::ChannelAttributes& channel = compound.session->fore_channel;
  const size_t size = compound.reply.get_size() - kRecordMarkerSize;
  if (size > channel.max_response_size) return Status::kRepTooBig;
  const bool needs_cache_space =
      compound.reply.get_size() - compound.results_offset > Slot::kAlwaysCachedSize;
  if (compound.cache_this &&
      (size > channel.max_cached_response_size ||
       (needs_cache_space && !has_reply_cache_space(*compound.get_client().host_usage, op)))) {
    return Status::kRepTooBigToCache;
  }
  return Status::kOk;
}

/// Appends one result, unless the operation is suspended.
Status execute_next_operation(Compound& compound) {
  XdrReader reader{compound.remaining_operations};
  auto op = reader.read_value<Op>();
  if (!is_legal(op, compound.minor_version)) op = Op::kIllegal;
  XdrWriter& reply = compound.reply;
  const size_t result_offset = reply.get_size();
  reply(op, Status::kOk);

  if (compound.progress.parked_file_id != 0) leave_parked_file(compound);
  const WriteTicket ticket = compound.progress.write_ticket;
  Status status = dispatch_operation(compound, op, reader);
  if (ticket != kNoWriteTicket) compound.get_store().end_reservation(ticket);
  if (status == kSuspended) {
    reply.truncate(result_offset);
    compound.progress.was_suspended = true;
    // A parked operation has its reservation. The wake-up of any other one may come too late.
    if (compound.progress.was_parked || try_reserve_memory(compound)) return status;
    status = Status::kDelay;
    reply(op, status);
  }
  if (status == Status::kDQuot && revoke_orphan_holders(*compound.context)) status = Status::kDelay;
  status = KernelClientGuard{compound}.finish_operation(status);
  if (status == Status::kOk) status = check_reply_size(compound, op);
  if (status != Status::kOk) {
    if (compound.session) status = restrict_lock_status(compound.get_client(), op, status);
    if (status != Status::kDenied) reply.truncate(result_offset + 8);
    reply.set_word(result_offset + 4, static_cast<uint32_t>(status));
    // The file's removal may not be durable, and its position is no longer known.
    if (status == Status::kStale)
      compound.require_durable(compound.get_store().get_last_position());
    if (op == Op::kSetAttr) reply(nfs::Bitmap{});
    if (status == Status::kDelay || status == Status::kGrace) {
      compound.add_statistic(&ServerStatistics::retry_replies);
    }
  }
  compound.remaining_operations = reader.get_remaining();
  compound.progress = {};
  ++compound.operation_index;
  return status;
}

/// Returns false if the compound was woken in the meantime and must continue.
bool suspend_compound(Compound& compound) {
  if (compound.retained_operations.empty()) {
    const size_t size = compound.remaining_operations.size();
    compound.retained_operations.reserve(size + compound.machine_name.size());
    compound.retained_operations.append(compound.remaining_operations)
        .append(compound.machine_name);
    compound.remaining_operations = std::string_view{compound.retained_operations}.substr(0, size);
    compound.machine_name = std::string_view{compound.retained_operations}.substr(size);
  }
  RunState expected = RunState::kRunning;
  return compound.run_state.compare_exchange_strong(expected, RunState::kSuspended);
}

void send_reply(ServerState& server, Compound& compound) {
  Connection& connection = *compound.connection;
  if (server.may_reply()) return connection.send_record(finish_record(compound.reply));
  // A caller without a session is searching for the primary, and must not wait here.
  if (!compound.session) return connection.close_connection();
  connection.hold_record(finish_record(compound.reply));
}

void complete_compound(EventContext& context, Compound& compound) {
  compound.context = &context;
  if (compound.session) release_slot(compound);
  if (compound.reserved_bytes > 0) {
    compound.get_client().reserved_bytes -= compound.reserved_bytes;
    context.server.reserved_bytes -= compound.reserved_bytes;
  }
  end_recall_wait(compound);
  send_reply(context.server, compound);
  // A batch of woken compounds keeps each alive until its end. Assignment would keep the capacity.
  static_cast<void>(std::exchange(compound.reply, {}));
}

void finish_compound(EventContext& context, const std::shared_ptr<Compound>& compound) {
  compound->context = &context;  // An acknowledgement resumes it in a later event.
  ServerState& server = context.server;
  const auto make_resumption = [&] {
    return [compound](EventContext& later) { finish_compound(later, compound); };
  };
  while (!compound->triggered_watches.empty()) {
    const TriggeredWatch watch = std::move(compound->triggered_watches.back());
    compound->triggered_watches.pop_back();
    if (defer_until_acknowledged(context, watch, make_resumption())) return;
  }
  if (compound->pending_entry && defer_until_witnessed(*compound, make_resumption())) return;
  // A request without a slot grants nothing, and nothing would bound how many of them wait.
  if (compound->session) compound->require_durable(server.barrier_position);
  if (compound->required_position <= server.store.get_durable_position()) {
    return complete_compound(context, *compound);
  }
  continue_when_durable(*compound, server.make_store_callback([compound](EventContext& later) {
    complete_compound(later, *compound);
  }));
}

/// Returns the reply header for `call`, and sets the caller's identity in `compound`.
ReplyHeader authenticate_call(const CallHeader& call, XdrReader arguments, Compound& compound) {
  if (call.rpc_version != kRpcVersion) {
    return {.status = ReplyStatus::kDenied,
            .reject_status = RejectStatus::kRpcMismatch,
            .lowest_version = kRpcVersion,
            .highest_version = kRpcVersion};
  }
  AuthSys credential;
  const bool is_anonymous = call.credential.flavor == AuthFlavor::kNone;
  const bool is_valid = is_anonymous || (call.credential.flavor == AuthFlavor::kSys &&
                                         XdrReader{call.credential.body}(credential));
  if (!is_valid ||
      (call.procedure != kNullProcedure &&
       !authenticate_caller(compound, is_anonymous ? nullptr : &credential, arguments))) {
    return {.status = ReplyStatus::kDenied, .auth_status = AuthStatus::kBadCredential};
  }
  if (call.program != kNfsProgram) return {.accept_status = AcceptStatus::kProgramUnavailable};
  if (call.version != kNfsVersion) {
    return {.accept_status = AcceptStatus::kProgramMismatch,
            .lowest_version = kNfsVersion,
            .highest_version = kNfsVersion};
  }
  if (call.procedure > kCompoundProcedure) {
    return {.accept_status = AcceptStatus::kProcedureUnavailable};
  }
  return {};
}

}  // namespace

void handle_call(EventContext& context, const std::shared_ptr<Connection>& connection, uint32_t xid,
                 XdrReader& reader, size_t request_size) {
  ServerState& server = context.server;
  CallHeader call;
  if (!reader(call)) return connection->close_connection();

  // Not `make_shared`: the weak pointer of a timer would keep the memory until it has left the
  // processor's cache, and another thread would free it.
  const std::shared_ptr<Compound> compound = std::make_unique<Compound>();
  compound->context = &context;
  compound->connection = connection;
  ReplyHeader reply_header = authenticate_call(call, reader, *compound);
  if (!connection->access.refusal.empty() && call.procedure == kCompoundProcedure) {
    apply_refused_unlock(*compound, reader);
  }
  const bool is_compound = reply_header.is_success() && call.procedure == kCompoundProcedure;
  nfs::CompoundHeader header;
  if (is_compound && (!reader(header) || header.tag.size() > kMaxTagSize)) {
    reply_header.accept_status = AcceptStatus::kGarbageArguments;
  }
  XdrWriter& reply = compound->reply;
  begin_record(reply, xid, MessageType::kReply);
  reply(reply_header);
  if (!is_compound || !reply_header.is_success()) return send_reply(server, *compound);

  server.statistics.add(&ServerStatistics::compounds);
  Status status = is_valid_utf8(header.tag) ? Status::kOk : Status::kInval;
  if (header.minor_version != 1 && header.minor_version != 2) status = Status::kMinorVersMismatch;
  compound->results_offset = reply.get_size();
  reply(nfs::CompoundReplyHeader{.status = status, .tag = header.tag});
  if (status != Status::kOk) return send_reply(server, *compound);

  compound->result_count_offset = reply.get_size() - 4;
  compound->arrival_time = context.now;
  compound->xid = xid;
  compound->request_size = request_size;
  compound->minor_version = header.minor_version;
  compound->operation_count = header.operation_count;
  compound->remaining_operations = reader.get_remaining();
  run_compound(context, compound);
}

void run_compound(EventContext& context, const std::shared_ptr<Compound>& compound) {
  compound->context = &context;
  Status status = Status::kOk;
  while (status == Status::kOk && compound->operation_index < compound->operation_count) {
    if (compound->run_state != RunState::kRunning) compound->run_state = RunState::kRunning;
    status = execute_next_operation(*compound);
    if (compound->is_replay && compound->operation_count == 0) {
      return finish_compound(context, compound);  // SEQUENCE copied the cached reply.
    }
    if (status == kSuspended) {
      if (suspend_compound(*compound)) return;
      status = Status::kOk;
    }
  }
  compound->reply.set_word(compound->results_offset, static_cast<uint32_t>(status));
  compound->reply.set_word(compound->result_count_offset, compound->operation_index);
  finish_compound(context, compound);
}

}  // namespace rangefs

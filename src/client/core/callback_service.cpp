#include "client/core/callback_service.h"

#include "client/core/directory_lease_request.h"
#include "client/delegation/delegation.h"
#include "client/delegation/handoff.h"
#include "client/delegation/range_delegation.h"
#include "client/delegation/upgrade.h"
#include "client/fencing/write_fence.h"
#include "client/locking/lock_operation.h"
#include "wire/admin_types.h"

namespace rangefs::client {
namespace {

using nfs::CallbackOp;
using nfs::Status;

/// One CB_COMPOUND (RFC 8881 section 19.2).
class CallbackCompound {
 public:
  CallbackCompound(CoreState& core, XdrReader& reader, XdrWriter& writer)
      : core_(core), reader_(reader), writer_(writer) {}

  void execute() {
    const auto header = reader_.read_value<nfs::CallbackHeader>();
    const size_t status_offset = writer_.reserve_word();
    writer_(header.tag);
    const size_t count_offset = writer_.reserve_word();
    Status status = header.minor_version == 1 ? Status::kOk : Status::kMinorVersMismatch;
    if (header.operation_count > Session::kMaxCallbackOperationCount) status = Status::kTooManyOps;
    uint32_t result_count = 0;
    for (; status == Status::kOk && result_count < header.operation_count; ++result_count) {
      auto op = reader_.read_value<CallbackOp>();
      if ((op < CallbackOp::kGetAttr || op > CallbackOp::kLastOfMinorVersion2) && !is_private(op)) {
        op = CallbackOp::kIllegal;
      }
      writer_(op);
      const size_t result_offset = writer_.reserve_word();
      status = execute_operation(op, result_count == 0);
      writer_.set_word(result_offset, static_cast<uint32_t>(status));
    }
    writer_.set_word(status_offset, static_cast<uint32_t>(status));
    writer_.set_word(count_offset, result_count);
  }

 private:
  Status execute_operation(CallbackOp op, bool is_first) {
    if (op == CallbackOp::kIllegal) return Status::kOpIllegal;
    if (op == CallbackOp::kSequence) return is_first ? execute_sequence() : Status::kSequencePos;
    if (is_first) return Status::kOpNotInSession;
    if (op == CallbackOp::kRecall) {
      nfs::CallbackRecallArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      recall_delegation(core_, args.filehandle, args.stateid, sequence_.referring_calls);
      return Status::kOk;
    }
    if (op == CallbackOp::kHandOver) {
      nfs::CallbackHandOverArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      hand_over_file(core_, args, sequence_.referring_calls, writer_);
      return Status::kOk;
    }
    if (op == CallbackOp::kWitness) {
      nfs::CallbackWitnessArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      writer_(core_.session.witness_entry(args));
      return Status::kOk;
    }
    if (op == CallbackOp::kOfferFile) {
      nfs::CallbackOfferFileArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      handle_file_offer(core_, args.filehandle);
      return Status::kOk;
    }
    if (op == CallbackOp::kRecallRange) {
      nfs::CallbackRecallRangeArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      writer_(recall_ranges(core_, args));
      return Status::kOk;
    }
    if (op == CallbackOp::kNotifyLock) {
      nfs::CallbackNotifyLockArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      if (FileState* file = core_.find_file(args.filehandle)) {
        notify_lock_waiters(core_, *file, args.owner.name);
      }
      return Status::kOk;
    }
    if (op == CallbackOp::kRecallDirectory) return recall_directory(core_, reader_, writer_);
    if (op == CallbackOp::kFilesChanged && core_.options.wants_change_reports) {
      ++core_.session.get_change_notices().recall_count;
      core_.effects.report_changed_files(core_.options.group_index);
      return Status::kOk;
    }
    if (op == CallbackOp::kRevokeProcess && core_.options.may_revoke_processes) {
      nfs::CallbackRevokeProcessArgs args;
      if (!reader_(args)) return Status::kBadXdr;
      get_write_fence(core_).widen_guards(args.process_id);
      core_.effects.revoke_process(args.process_id);
      return Status::kOk;
    }
    // A server whose CB_GETATTR or CB_RECALL_ANY fails recalls the delegations that it needs.
    return Status::kNotSupp;
  }

  Status execute_sequence() {
    if (!reader_(sequence_)) return Status::kBadXdr;
    const Status status = core_.session.check_callback_session(sequence_.session_id);
    if (status != Status::kOk) return status;
    constexpr uint32_t kHighestSlotId = Session::kCallbackSlotCount - 1;
    if (sequence_.slot_id > kHighestSlotId) return Status::kBadSlot;
    writer_(nfs::CallbackSequenceResult{sequence_.session_id, sequence_.sequence_id,
                                        sequence_.slot_id, kHighestSlotId, kHighestSlotId});
    return Status::kOk;
  }

  CoreState& core_;
  XdrReader& reader_;
  XdrWriter& writer_;
  nfs::CallbackSequenceArgs sequence_;
};

}  // namespace

void handle_callback(CoreState& core, uint32_t xid, XdrReader& reader, XdrWriter& writer) {
  ReplyHeader reply_header;
  CallHeader call;
  if (!reader(call)) {
    reply_header.accept_status = AcceptStatus::kGarbageArguments;
  } else if (call.program != Session::kCallbackProgram) {
    reply_header.accept_status = AcceptStatus::kProgramUnavailable;
  } else if (call.procedure > kCompoundProcedure) {
    reply_header.accept_status = AcceptStatus::kProcedureUnavailable;
  }
  begin_record(writer, xid, MessageType::kReply);
  writer(reply_header);
  if (reply_header.is_success() && call.procedure == kCompoundProcedure) {
    CallbackCompound{core, reader, writer}.execute();
  }
  core.effects.send_record(std::as_bytes(std::span{finish_record(writer)}));
}

}  // namespace rangefs::client

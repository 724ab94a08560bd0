#include "simulation/model/messages.h"

#include <fmt/format.h>

#include "wire/call_types.h"
#include "wire/epoch_types.h"
#include "wire/extensions.h"
#include "wire/handoff_types.h"
#include "wire/prefetch_types.h"
#include "wire/process_types.h"
#include "wire/witness_types.h"

namespace rangefs::simulation {
namespace {

using namespace nfs;

/// Returns nothing for an operation whose arguments it cannot skip.
std::optional<std::string> describe_operation(Op operation, XdrReader& reader) {
  const auto skip = [&]<typename Args>(Args arguments, const char* name) {
    reader(arguments);
    return std::string{name};
  };
  switch (operation) {
    case Op::kSequence: {
      const auto sequence = reader.read_value<SequenceArgs>();
      return fmt::format("SEQUENCE({}:{})", sequence.slot_id, sequence.sequence_id);
    }
    case Op::kOpen:
      return fmt::format("OPEN(claim {})",
                         fmt::underlying(reader.read_value<OpenArgs>().claim.type));
    case Op::kLock: {
      const auto lock = reader.read_value<LockArgs>();
      return fmt::format("LOCK({}+{} type {}{})", lock.offset, static_cast<int64_t>(lock.length),
                         fmt::underlying(lock.type), lock.is_reclaim ? " reclaim" : "");
    }
    case Op::kLockU: {
      const auto unlock = reader.read_value<LockUArgs>();
      return fmt::format("LOCKU({}+{})", unlock.offset, static_cast<int64_t>(unlock.length));
    }
    case Op::kWrite: {
      const auto write = reader.read_value<WriteArgs>();
      return fmt::format("WRITE({} stability {})", write.offset, fmt::underlying(write.stability));
    }
    case Op::kRangeGet:
      return reader.read_value<RangeGetArgs>().is_exclusive ? "RANGE_GET(exclusive)"
                                                            : "RANGE_GET(shared)";
    case Op::kRangeReturn: {
      std::string description = "RANGE_RETURN";
      for (const auto [first, last] : reader.read_value<RangeReturnArgs>().ranges) {
        description += fmt::format("({}-{})", first, static_cast<int64_t>(last));
      }
      return description;
    }
    case Op::kRead:
      return fmt::format("READ({})", reader.read_value<ReadArgs>().offset);
    case Op::kLookup:
      return fmt::format("LOOKUP({})", reader.read_value<LookupArgs>().name);
      // clang-format off
    case Op::kBindConnToSession: return skip(BindConnToSessionArgs{}, "BIND_CONN_TO_SESSION");
    case Op::kAppend: return skip(AppendArgs{}, "APPEND");
    case Op::kBeginResend: return skip(BeginResendArgs{}, "BEGIN_RESEND");
    case Op::kFenceDead: return skip(FenceDeadArgs{}, "FENCE_DEAD");
    case Op::kListDisconnected: return "LIST_DISCONNECTED";
    case Op::kRegisterProcess: return skip(RegisterProcessArgs{}, "REGISTER_PROCESS");
    case Op::kResumeSession: return skip(ResumeSessionArgs{}, "RESUME_SESSION");
    case Op::kSetAttr: return skip(SetAttrArgs{}, "SETATTR");
    case Op::kClose: return skip(CloseArgs{}, "CLOSE");
    case Op::kCommit: return skip(CommitArgs{}, "COMMIT");
    case Op::kCreateSession: return skip(CreateSessionArgs{}, "CREATE_SESSION");
    case Op::kDelegReturn: return skip(DelegReturnArgs{}, "DELEGRETURN");
    case Op::kExchangeId: return skip(ExchangeIdArgs{}, "EXCHANGE_ID");
    case Op::kCancelCall: return skip(CancelCallArgs{}, "CANCEL_CALL");
    case Op::kSetCallAge: return skip(SetCallAgeArgs{}, "SET_CALL_AGE");
    case Op::kCheckEpoch: return skip(CheckEpochArgs{}, "CHECK_EPOCH");
    case Op::kReportWitnessed: return skip(ReportWitnessedArgs{}, "REPORT_WITNESSED");
    case Op::kFindCall: return skip(FindCallArgs{}, "FIND_CALL");
    case Op::kFreeStateid: return skip(FreeStateidArgs{}, "FREE_STATEID");
    case Op::kGetAttr: return skip(GetAttrArgs{}, "GETATTR");
    case Op::kGetFh: return "GETFH";
    case Op::kHandOver: return skip(HandOverArgs{}, "HAND_OVER");
    case Op::kFileGet: return skip(FileGetArgs{}, "FILE_GET");
    case Op::kRangeRead: return skip(RangeReadArgs{}, "RANGE_READ");
    case Op::kLeaseRecord: return skip(LeaseRecordArgs{}, "LEASE_RECORD");
    case Op::kListChanges: return skip(ListChangesArgs{}, "LIST_CHANGES");
    case Op::kLockTransfer: return skip(LockTransferArgs{}, "LOCK_TRANSFER");
    case Op::kLockT: return skip(LockTArgs{}, "LOCKT");
    case Op::kPutFh: return skip(PutFhArgs{}, "PUTFH");
    case Op::kPutRootFh: return "PUTROOTFH";
    case Op::kRestoreFh: return "RESTOREFH";
    case Op::kSaveFh: return "SAVEFH";
    case Op::kReclaimComplete: return skip(ReclaimCompleteArgs{}, "RECLAIM_COMPLETE");
    case Op::kSetDeadline: return skip(SetDeadlineArgs{}, "SET_DEADLINE");
    case Op::kExtensions: return skip(ExtensionsArgs{}, "EXTENSIONS");
    case Op::kTagCall: return skip(TagCallArgs{}, "TAG_CALL");
    case Op::kTestStateid: return skip(TestStateidArgs{}, "TEST_STATEID");
    case Op::kWantDelegation: return skip(WantDelegationArgs{}, "WANT_DELEGATION");
    case Op::kWindowGet: return skip(WindowGetArgs{}, "WINDOW_GET");
    default: return std::nullopt;
      // clang-format on
  }
}

}  // namespace

MessageSummary summarize_message(std::string_view record, bool is_from_server) {
  XdrReader reader{record};
  const auto prefix = reader.read_value<MessagePrefix>();
  MessageSummary summary{.xid = prefix.xid, .is_call = prefix.type == MessageType::kCall};
  if (!summary.is_call) {
    reader.read_value<ReplyHeader>();
    summary.status = reader.read_value<CompoundReplyHeader>().status;
    const auto result = reader.read_value<ResultHeader>();
    summary.renews_lease = reader.is_valid() && result.status == Status::kOk &&
                           (result.op == Op::kSequence || result.op == Op::kResumeSession);
  } else if (is_from_server) {
    reader.read_value<CallHeader>();
    reader.read_value<CallbackHeader>();
    reader.read_value<CallbackOp>();
    summary.referring_calls = reader.read_value<CallbackSequenceArgs>().referring_calls;
    auto op = reader.read_value<CallbackOp>();
    if (op == CallbackOp::kWitness) {
      summary.has_witnessed_entry = true;
      reader.read_value<CallbackWitnessArgs>();
      op = reader.read_value<CallbackOp>();
    }
    if (op == CallbackOp::kHandOver) reader.read_value<std::string_view>();
    if (op == CallbackOp::kRecall || op == CallbackOp::kHandOver) {
      summary.recalled_state = view_bytes(reader.read_value<Stateid>().other);
    }
  }
  return summary;
}

std::string describe_message(std::string_view record, bool is_from_server) {
  const MessageSummary summary = summarize_message(record, is_from_server);
  std::string text = fmt::format("xid {:x}", summary.xid);
  if (summary.is_call && is_from_server) {
    return fmt::format("{} {}{}{}", text, summary.has_witnessed_entry ? "CB_WITNESS " : "",
                       summary.recalled_state.empty() ? "callback" : "CB_RECALL",
                       summary.referring_calls.empty() ? "" : " with referring call");
  }
  if (!summary.is_call) {
    XdrReader reader{record};
    reader.read_value<MessagePrefix>();
    reader.read_value<ReplyHeader>();
    return fmt::format("{} reply {}, {} results", text, format_status(summary.status),
                       reader.read_value<CompoundReplyHeader>().result_count);
  }
  for (const auto& operation : summarize_compound(record).operations) {
    text += " " + operation.description;
  }
  return text;
}

CompoundSummary summarize_compound(std::string_view record) {
  XdrReader reader{record};
  reader.read_value<MessagePrefix>();
  reader.read_value<CallHeader>();
  const uint32_t operation_count = reader.read_value<CompoundHeader>().operation_count;
  CompoundSummary summary{.operation_count_offset =
                              record.size() - reader.get_remaining().size() - sizeof(uint32_t)};
  while (summary.operations.size() < operation_count) {
    const auto op = reader.read_value<Op>();
    if (op == Op::kSequence) XdrReader{reader}(summary.sequence);
    if (op == Op::kLock)
      summary.asks_for_new_lock |= !XdrReader{reader}.read_value<LockArgs>().is_reclaim;
    const auto description = describe_operation(op, reader);
    summary.operations.push_back({op, description.value_or(fmt::to_string(fmt::underlying(op)))});
    if (!description) break;
  }
  return summary;
}

}  // namespace rangefs::simulation

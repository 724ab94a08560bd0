#include "state/operations/reply_dependencies.h"

#include "state/arbitration/durable_attributes.h"

namespace rangefs {
namespace {

using nfs::Op;

/// A handoff consists of these, and must not wait for another client's write.
bool has_exact_dependencies(Op op) {
  switch (op) {
    // Their results show no stored state, and each grant waits for its own recovery record.
    case Op::kGetFh:
    case Op::kSaveFh:
    case Op::kOpen:
    case Op::kOpenDowngrade:
    case Op::kClose:
    case Op::kLock:
    case Op::kLockT:
    case Op::kLockU:
    case Op::kListBlockers:
    case Op::kReportLocalWait:
    case Op::kWantDelegation:
    case Op::kDelegReturn:
    case Op::kRangeGet:
    case Op::kRangeReturn:
    case Op::kLockTransfer:
    case Op::kHandOver:
    case Op::kFileGet:
    case Op::kWindowGet:
    case Op::kListChanges:
    case Op::kWatchData:
    case Op::kBeginResend:
    // They wait only for the bytes or attributes that they read, or for their own change.
    case Op::kRead:
    case Op::kRangeRead:
    case Op::kLeaseRecord:
    case Op::kVerify:
    case Op::kNVerify:
    case Op::kWrite:
    case Op::kAppend:
    case Op::kAppendPart:
      return true;
    default:
      return false;
  }
}

/// The status reports nothing that the log holds. That includes the error of an overdue recall,
/// which must arrive while the disk is stalled too.
bool is_independent_of_log(Status status) {
  switch (status) {
    case Status::kDelay:
    case Status::kGrace:
    case Status::kDenied:
    case Status::kLocked:
    case Status::kShareDenied:
    case Status::kFileOpen:
    case Status::kIo:
    case Status::kBadStateid:
    case Status::kOldStateid:
    case Status::kOpenMode:
    case Status::kNotSupp:
      return true;
    default:
      return status == kSuspended;
  }
}

/// The status depends only on the files that the operation names.
bool depends_on_named_files(Status status) {
  return status == Status::kOk || status == Status::kNoEnt || status == Status::kExist ||
         status == Status::kNoXattr || status == Status::kSame || status == Status::kNotSame;
}

void require_durable_file(Compound& compound, FileId file_id) {
  const StoreReader& store = compound.get_store();
  auto metadata = store.get_metadata(file_id);
  if (!metadata) return compound.require_durable(store.get_last_position());
  if (metadata->type != FileType::kDirectory) {
    return select_durable_attributes(compound, {nfs::Attr::kSize}, *metadata);
  }
  if (metadata->change <= store.get_last_position()) compound.require_durable(metadata->change);
}

}  // namespace

void require_durable_inputs(Compound& compound, Op op, FileId file_id, FileType type,
                            Status status) {
  // The repeated call that restores a lost entry would give it another filehandle.
  if (type == FileType::kDirectory) require_durable_file(compound, file_id);
  if (is_independent_of_log(status)) return;
  if (!depends_on_named_files(status)) {
    return compound.require_durable(compound.get_store().get_last_position());
  }
  if (type != FileType::kDirectory && (status != Status::kOk || !has_exact_dependencies(op))) {
    require_durable_file(compound, file_id);
  }
  if (op == Op::kLink || op == Op::kRename || op == Op::kCopy) {
    require_durable_file(compound, compound.saved.file_id);
  }
}

}  // namespace rangefs

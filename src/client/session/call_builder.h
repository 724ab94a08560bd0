#pragma once

#include <algorithm>
#include <array>

#include "base/check.h"
#include "wire/compound_builder.h"
#include "wire/state_types.h"

namespace rangefs::client {

/// False only for the operations that are known to change no file and no name, so that a new one
/// counts as a mutation until it is listed here. OPEN is a mutation if it has `create`.
constexpr bool is_mutation(nfs::Op operation) {
  using enum nfs::Op;
  constexpr std::array kOtherOperations{
      // Sessions, and the context of a call.
      kBindConnToSession, kResumeSession, kCancelCall, kCreateSession, kDestroyClientid,
      kDestroySession, kExchangeId, kExtensions, kFindCall, kReclaimComplete, kSequence,
      kSetCallAge, kSetDeadline, kSetGroups, kTagCall, kBeginResend, kCheckEpoch, kReportWitnessed,
      kExpectDirectory, kSetNameFlags,
      // Filehandles and reads.
      kAccess, kCommit, kGetAttr, kGetFh, kLookup, kLookupP, kPutFh, kPutRootFh, kRead, kReadDir,
      kReadLink, kRestoreFh, kSaveFh, kSeek, kVerify, kDescribeNamespace, kListReferrals, kGetXattr,
      kListXattrs,
      // Opens, locks and delegations.
      kOpen, kClose, kFreeStateid, kTestStateid, kLock, kLockT, kLockU, kLockTransfer, kDelegReturn,
      kWantDelegation, kHandOver, kFileGet, kRangeGet, kRangeRead, kRangeReturn, kWindowGet,
      // Caches.
      kAcknowledgeChanges, kCacheDirectory, kLeaseRecord, kListChangedFiles, kListChanges,
      kLeaseEntries, kWatchData,
      // Processes.
      kFenceDead, kListBlockers, kListDisconnected, kRegisterProcess, kReportLocalWait,
      kReportWaits};
  return std::ranges::find(kOtherOperations, operation) == kOtherOperations.end();
}

/// Why an operation for which `is_mutation` is true needs no MutationToken.
enum class Exemption : uint8_t {
  kDryRun,  ///< It follows SET_NAME_FLAGS with kNameDryRun.
  kResend,  ///< It repeats an acknowledged write. Fencing the client discards those.
};

/// Encodes one of the client's compounds. Only a MutationToken can add a mutation to it.
class CallBuilder : private nfs::CompoundBuilder {
 public:
  using CompoundBuilder::finish_call;
  using CompoundBuilder::get_operation_count;
  using CompoundBuilder::get_size;

  /// Discards the previous call and keeps its buffer.
  void begin_call(uint32_t xid, const OpaqueAuth& credential, uint32_t minor_version) {
    CompoundBuilder::begin_call(xid, credential, minor_version);
    has_mutation_ = is_fenced_ = false;
  }
  /// For a mutation, use `MutationToken::add_operation`: see client/fencing/mutation.h.
  template <typename... Args>
  requires(!is_mutation(Args::kOp) && ...) void add_operations(const Args&... args) {
    RANGEFS_CHECK(!(creates_file(args) || ...));
    CompoundBuilder::add_operations(args...);
  }
  void add_exempt_operation(Exemption /*reason*/, const auto& args) {
    CompoundBuilder::add_operations(args);
  }

  [[nodiscard]] bool has_mutation() const { return has_mutation_; }
  /// The call must not be sent: the client has been fenced since its mutation began.
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }

 private:
  friend class MutationToken;

  static bool creates_file(const nfs::OpenArgs& args) { return args.create.has_value(); }
  static bool creates_file(const auto& /*args*/) { return false; }

  void add_mutation(const auto& args, bool is_fenced) {
    CompoundBuilder::add_operations(args);
    has_mutation_ = true;
    is_fenced_ = is_fenced_ || is_fenced;
  }

  bool has_mutation_ = false;
  bool is_fenced_ = false;
};

}  // namespace rangefs::client

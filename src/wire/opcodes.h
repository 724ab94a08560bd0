#pragma once

#include <cstdint>

namespace rangefs::nfs {

/// nfs_opnum4 (RFC 8881 section 16.2.1).
enum class Op : uint32_t {
  kAccess = 3,
  kClose = 4,
  kCommit = 5,
  kCreate = 6,
  kDelegPurge = 7,
  kDelegReturn = 8,
  kGetAttr = 9,
  kGetFh = 10,
  kLink = 11,
  kLock = 12,
  kLockT = 13,
  kLockU = 14,
  kLookup = 15,
  kLookupP = 16,
  kNVerify = 17,
  kOpen = 18,
  kOpenAttr = 19,
  kOpenConfirm = 20,
  kOpenDowngrade = 21,
  kPutFh = 22,
  kPutPubFh = 23,
  kPutRootFh = 24,
  kRead = 25,
  kReadDir = 26,
  kReadLink = 27,
  kRemove = 28,
  kRename = 29,
  kRenew = 30,
  kRestoreFh = 31,
  kSaveFh = 32,
  kSecInfo = 33,
  kSetAttr = 34,
  kSetClientid = 35,
  kSetClientidConfirm = 36,
  kVerify = 37,
  kWrite = 38,
  kReleaseLockOwner = 39,
  kBackchannelCtl = 40,
  kBindConnToSession = 41,
  kExchangeId = 42,
  kCreateSession = 43,
  kDestroySession = 44,
  kFreeStateid = 45,
  kGetDirDelegation = 46,
  kGetDeviceInfo = 47,
  kGetDeviceList = 48,
  kLayoutCommit = 49,
  kLayoutGet = 50,
  kLayoutReturn = 51,
  kSecInfoNoName = 52,
  kSequence = 53,
  kSetSsv = 54,
  kTestStateid = 55,
  kWantDelegation = 56,
  kDestroyClientid = 57,
  kReclaimComplete = 58,
  kAllocate = 59,
  kDeallocate = 62,
  kSeek = 69,
  kLastOfMinorVersion2 = 75,  ///< REMOVEXATTR (RFC 8276).
  kIllegal = 10044,

  // Private operations: see extensions.h.
  kExtensions = 0x52460000,
  kRangeGet = 0x52460001,
  kLockTransfer = 0x52460002,
  kRangeReturn = 0x52460003,
  kListChanges = 0x52460004,
  kTagCall = 0x52460010,
  kFindCall = 0x52460011,
  kAppend = 0x52460012,
  kBeginResend = 0x52460013,
  kSetGroups = 0x52460020,
  kRegisterProcess = 0x52460021,
  kListDisconnected = 0x52460022,
  kReleaseDead = 0x52460023,
  kListBlockers = 0x52460024,
  kReportWaits = 0x52460025,
  kSetDeadline = 0x52460026,
  kFenceDead = 0x52460027,
  kLeaseDirectory = 0x52460030,
  kSetNameFlags = 0x52460031,
  kReportLocalWait = 0x52460040,
  kListReferrals = 0x52460050,
  kListChangedFiles = 0x52460060,
  kWatchData = 0x52460061,
  kAppendPart = 0x52460062,
  kAcknowledgeChanges = 0x52460063,
  kCancelCall = 0x52460070,
};

/// nfs_cb_opnum4 (RFC 8881 section 19.2.1).
enum class CallbackOp : uint32_t {
  kGetAttr = 3,
  kRecall = 4,
  kRecallAny = 8,
  kRecallSlot = 10,
  kSequence = 11,
  kNotifyLock = 13,
  kLastOfMinorVersion2 = 15,
  kIllegal = 10044,
  kRecallRange = 0x52460000,  ///< Private.
  kRevokeProcess = 0x52460040,
  kFilesChanged = 0x52460060,
};

/// `op` is an Op or a CallbackOp.
[[nodiscard]] constexpr bool is_private(auto op) {
  return static_cast<uint32_t>(op) >> 8 == static_cast<uint32_t>(Op::kExtensions) >> 8;
}

}  // namespace rangefs::nfs

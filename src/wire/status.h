#pragma once

#include <cstdint>
#include <string>

namespace rangefs::nfs {

// nfsstat4 (RFC 8881 section 15.1), without the values that only pNFS uses.
// clang-format off
#define RANGEFS_NFS_STATUSES(X) \
  X(Ok, 0) X(Perm, 1) X(NoEnt, 2) \
  X(Io, 5) X(NxIo, 6) X(Access, 13) \
  X(Exist, 17) X(XDev, 18) X(NotDir, 20) \
  X(IsDir, 21) X(Inval, 22) X(FBig, 27) \
  X(NoSpc, 28) X(RoFs, 30) X(MLink, 31) \
  X(NameTooLong, 63) X(NotEmpty, 66) X(DQuot, 69) \
  X(Stale, 70) X(BadHandle, 10001) X(BadCookie, 10003) \
  X(NotSupp, 10004) X(TooSmall, 10005) X(ServerFault, 10006) \
  X(BadType, 10007) X(Delay, 10008) X(Same, 10009) \
  X(Denied, 10010) X(Expired, 10011) X(Locked, 10012) \
  X(Grace, 10013) X(FhExpired, 10014) X(ShareDenied, 10015) \
  X(WrongSec, 10016) X(ClidInUse, 10017) X(Resource, 10018) \
  X(Moved, 10019) X(NoFileHandle, 10020) X(MinorVersMismatch, 10021) \
  X(StaleClientid, 10022) X(StaleStateid, 10023) X(OldStateid, 10024) \
  X(BadStateid, 10025) X(BadSeqid, 10026) X(NotSame, 10027) \
  X(LockRange, 10028) X(Symlink, 10029) X(RestoreFh, 10030) \
  X(LeaseMoved, 10031) X(AttrNotSupp, 10032) X(NoGrace, 10033) \
  X(ReclaimBad, 10034) X(ReclaimConflict, 10035) X(BadXdr, 10036) \
  X(LocksHeld, 10037) X(OpenMode, 10038) X(BadOwner, 10039) \
  X(BadChar, 10040) X(BadName, 10041) X(BadRange, 10042) \
  X(LockNotSupp, 10043) X(OpIllegal, 10044) X(Deadlock, 10045) \
  X(FileOpen, 10046) X(AdminRevoked, 10047) X(CbPathDown, 10048) \
  X(BadSession, 10052) X(BadSlot, 10053) X(CompleteAlready, 10054) \
  X(ConnNotBoundToSession, 10055) X(SeqMisordered, 10063) X(SequencePos, 10064) \
  X(ReqTooBig, 10065) X(RepTooBig, 10066) X(RepTooBigToCache, 10067) \
  X(RetryUncachedRep, 10068) X(TooManyOps, 10070) X(OpNotInSession, 10071) \
  X(ClientidBusy, 10074) X(SeqFalseRetry, 10076) X(BadHighSlot, 10077) \
  X(DeadSession, 10078) X(EncrAlgUnsupp, 10079) X(NotOnlyOp, 10081) \
  X(WrongCred, 10082) X(WrongType, 10083) X(DelegRevoked, 10087) \
  X(NoXattr, 10095) X(Xattr2Big, 10096)
// clang-format on

enum class Status : uint32_t {
#define RANGEFS_DEFINE_STATUS(name, value) k##name = (value),
  RANGEFS_NFS_STATUSES(RANGEFS_DEFINE_STATUS)
#undef RANGEFS_DEFINE_STATUS
};

/// For example "BadStateid (10025)".
std::string format_status(Status status);

}  // namespace rangefs::nfs

#pragma once

// The operations of RFC 8881 section 18. Each appends its result, without the opcode and status, to
// `compound.reply`. All but the five that need no session run after a successful SEQUENCE. Those in
// the second group also have a current filehandle that is not a referral.

#include "state/model/compound.h"
#include "wire/admin_types.h"
#include "wire/call_types.h"
#include "wire/change_types.h"
#include "wire/copy_types.h"
#include "wire/directory_lease_types.h"
#include "wire/entry_lease_types.h"
#include "wire/epoch_types.h"
#include "wire/extensions.h"
#include "wire/handoff_types.h"
#include "wire/name_types.h"
#include "wire/prefetch_types.h"
#include "wire/process_types.h"
#include "wire/range_types.h"
#include "wire/sparse_types.h"
#include "wire/volume_types.h"
#include "wire/witness_types.h"
#include "wire/xattr_types.h"

namespace rangefs {

// X(argument type). GETATTR is in the first group because it accepts a referral.
#define RANGEFS_OPERATIONS_WITHOUT_FILE(X) \
  X(ExchangeIdArgs)                        \
  X(CreateSessionArgs)                     \
  X(DestroySessionArgs)                    \
  X(BindConnToSessionArgs)                 \
  X(DestroyClientidArgs)                   \
  X(ExtensionsArgs)                        \
  X(SetDeadlineArgs)                       \
  X(SetGroupsArgs)                         \
  X(RegisterProcessArgs)                   \
  X(ListDisconnectedArgs)                  \
  X(ReleaseDeadArgs)                       \
  X(FenceDeadArgs)                         \
  X(ReportWaitsArgs)                       \
  X(TagCallArgs)                           \
  X(CancelCallArgs)                        \
  X(SetCallAgeArgs)                        \
  X(CheckEpochArgs)                        \
  X(ReportWitnessedArgs)                   \
  X(FindCallArgs)                          \
  X(SetNameFlagsArgs)                      \
  X(ExpectDirectoryArgs)                   \
  X(ListChangedFilesArgs)                  \
  X(AcknowledgeChangesArgs)                \
  X(ListReferralsArgs)                     \
  X(DescribeNamespaceArgs)                 \
  X(SequenceArgs)                          \
  X(ResumeSessionArgs)                     \
  X(BackchannelCtlArgs)                    \
  X(ReclaimCompleteArgs)                   \
  X(TestStateidArgs)                       \
  X(FreeStateidArgs)                       \
  X(PutRootFhArgs)                         \
  X(PutFhArgs)                             \
  X(RestoreFhArgs)                         \
  X(GetAttrArgs)

#define RANGEFS_OPERATIONS_ON_FILE(X) \
  X(GetFhArgs)                        \
  X(CacheDirectoryArgs)               \
  X(LeaseEntriesArgs)                 \
  X(SaveFhArgs)                       \
  X(LookupArgs)                       \
  X(LookupPArgs)                      \
  X(SecInfoArgs)                      \
  X(SecInfoNoNameArgs)                \
  X(AccessArgs)                       \
  X(SetAttrArgs)                      \
  X(GetXattrArgs)                     \
  X(SetXattrArgs)                     \
  X(ListXattrsArgs)                   \
  X(RemoveXattrArgs)                  \
  X(VerifyArgs)                       \
  X(NVerifyArgs)                      \
  X(ReadDirArgs)                      \
  X(ReadLinkArgs)                     \
  X(CreateArgs)                       \
  X(LinkArgs)                         \
  X(RemoveArgs)                       \
  X(RenameArgs)                       \
  X(OpenArgs)                         \
  X(OpenDowngradeArgs)                \
  X(CloseArgs)                        \
  X(WantDelegationArgs)               \
  X(RangeGetArgs)                     \
  X(LockTransferArgs)                 \
  X(RangeReturnArgs)                  \
  X(HandOverArgs)                     \
  X(FileGetArgs)                      \
  X(RangeReadArgs)                    \
  X(ListChangesArgs)                  \
  X(DelegReturnArgs)                  \
  X(LockArgs)                         \
  X(ReportLocalWaitArgs)              \
  X(LockTArgs)                        \
  X(LockUArgs)                        \
  X(ListBlockersArgs)                 \
  X(AllocateArgs)                     \
  X(DeallocateArgs)                   \
  X(CopyArgs)                         \
  X(SeekArgs)                         \
  X(ReadArgs)                         \
  X(WindowGetArgs)                    \
  X(LeaseRecordArgs)                  \
  X(WatchDataArgs)                    \
  X(AppendPartArgs)                   \
  X(AppendArgs)                       \
  X(BeginResendArgs)                  \
  X(WriteArgs)                        \
  X(CommitArgs)

#define RANGEFS_DECLARE_OPERATION(Args) \
  Status execute_operation(Compound& compound, const nfs::Args& args);
RANGEFS_OPERATIONS_WITHOUT_FILE(RANGEFS_DECLARE_OPERATION)
RANGEFS_OPERATIONS_ON_FILE(RANGEFS_DECLARE_OPERATION)
#undef RANGEFS_DECLARE_OPERATION

/// For a compound, at `reader`, that the client's rule refuses. Linux forgets a lock even if its
/// LOCKU fails, and would renew it for ever once it has a rule again. So this releases the range,
/// without using the slot, renewing the lease or advancing the stateid.
void apply_refused_unlock(Compound& compound, XdrReader reader);

/// Replaces a `status` that RFC 8881 section 15.2 does not allow for LOCK or LOCKT. A client that
/// has negotiated the extensions gets the cause itself.
Status restrict_lock_status(const Client& client, nfs::Op op, Status status);

/// Frees the slot that SEQUENCE took, caches the reply and extends the lease.
void release_slot(Compound& compound);

}  // namespace rangefs

#pragma once

// The operations on `.snapshot` and the files below it. Those files never change, so the server
// keeps no state for them: an open or a shared lock conflicts with nothing, its stateid is not
// recorded, and each read checks the caller's access.

#include "state/operations/operations.h"

namespace rangefs {

/// Whether the operation belongs here. If it names the `.snapshot` of the current directory, this
/// also sets `Progress::names_snapshot_directory`.
bool is_snapshot_operation(Compound& compound, nfs::Op op, std::string_view entry_name);

/// Reports a refusal. Returns `status`.
Status finish_snapshot_operation(Compound& compound, nfs::Op op, Status status);

/// An operation without an overload of its own would change something.
template <typename Args>
Status execute_in_snapshot(Compound& compound, const Args& /*args*/) {
  if (compound.progress.names_snapshot_directory) {
    return Args::kOp == nfs::Op::kRemove ? Status::kRoFs : Status::kExist;
  }
  return compound.current.snapshot ? Status::kRoFs : Status::kXDev;
}

// X(argument type). Their usual implementation handles these files too.
#define RANGEFS_SHARED_SNAPSHOT_OPERATIONS(X) \
  X(GetFhArgs)                                \
  X(SaveFhArgs)                               \
  X(GetAttrArgs)                              \
  X(VerifyArgs)                               \
  X(NVerifyArgs)                              \
  X(GetXattrArgs)                             \
  X(ListXattrsArgs)                           \
  X(CommitArgs)

#define RANGEFS_OWN_SNAPSHOT_OPERATIONS(X) \
  X(LookupArgs)                            \
  X(LookupPArgs)                           \
  X(SecInfoArgs)                           \
  X(SecInfoNoNameArgs)                     \
  X(AccessArgs)                            \
  X(ReadDirArgs)                           \
  X(ReadLinkArgs)                          \
  X(OpenArgs)                              \
  X(OpenDowngradeArgs)                     \
  X(CloseArgs)                             \
  X(ReadArgs)                              \
  X(SeekArgs)                              \
  X(LockArgs)                              \
  X(LockTArgs)                             \
  X(LockUArgs)                             \
  X(CacheDirectoryArgs)                    \
  X(LeaseEntriesArgs)                      \
  X(WantDelegationArgs)                    \
  X(RangeGetArgs)                          \
  X(RangeReturnArgs)                       \
  X(WindowGetArgs)                         \
  X(LeaseRecordArgs)                       \
  X(ListChangesArgs)                       \
  X(WatchDataArgs)

#define RANGEFS_FORWARD_OPERATION(Args)                                          \
  inline Status execute_in_snapshot(Compound& compound, const nfs::Args& args) { \
    return execute_operation(compound, args);                                    \
  }
RANGEFS_SHARED_SNAPSHOT_OPERATIONS(RANGEFS_FORWARD_OPERATION)
#undef RANGEFS_FORWARD_OPERATION

#define RANGEFS_DECLARE_OPERATION(Args) \
  Status execute_in_snapshot(Compound& compound, const nfs::Args& args);
RANGEFS_OWN_SNAPSHOT_OPERATIONS(RANGEFS_DECLARE_OPERATION)
#undef RANGEFS_DECLARE_OPERATION

}  // namespace rangefs

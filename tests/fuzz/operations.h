#pragma once

#include <boost/mp11.hpp>

#include "wire/call_types.h"
#include "wire/change_types.h"
#include "wire/copy_types.h"
#include "wire/directory_lease_types.h"
#include "wire/entry_lease_types.h"
#include "wire/epoch_types.h"
#include "wire/extensions.h"
#include "wire/file_types.h"
#include "wire/handoff_types.h"
#include "wire/name_types.h"
#include "wire/prefetch_types.h"
#include "wire/process_types.h"
#include "wire/range_types.h"
#include "wire/sparse_types.h"
#include "wire/volume_types.h"
#include "wire/witness_types.h"
#include "wire/xattr_types.h"

namespace rangefs::nfs {

struct NoResult {};

struct ReadDirResult {
  Verifier verifier{};
  std::vector<DirectoryEntry> entries;
  bool is_end = false;

  static void code_fields(XdrReader& reader, ReadDirResult& self) {
    reader(self.verifier);
    while (reader.read_value<bool>()) reader(self.entries.emplace_back());
    reader(self.is_end);
  }
};

template <typename ArgsType, typename ResultType = NoResult>
struct Operation {
  using Args = ArgsType;
  using Result = ResultType;
};

/// The operations that create or use lock state.
using StateOperations = boost::mp11::mp_list<
    Operation<OpenArgs, OpenResult>, Operation<LockArgs, Stateid>, Operation<LockUArgs, Stateid>,
    Operation<LockTArgs>, Operation<CloseArgs, Stateid>, Operation<DelegReturnArgs>,
    Operation<WantDelegationArgs, OpenDelegation>, Operation<OpenDowngradeArgs, Stateid>,
    Operation<FreeStateidArgs>, Operation<RangeGetArgs, RangeGetResult>,
    Operation<LockTransferArgs, std::vector<Stateid>>, Operation<RangeReturnArgs>,
    Operation<ListChangesArgs, ListChangesResult>, Operation<ReadArgs, ReadResult>,
    Operation<WriteArgs, WriteResult>, Operation<HandOverArgs, std::vector<std::optional<Stateid>>>,
    Operation<FileGetArgs, std::optional<Stateid>>, Operation<RangeReadArgs, ReadResult>>;

/// Every operation that the server implements.
using Operations = boost::mp11::mp_push_back<
    StateOperations, Operation<PutRootFhArgs>, Operation<EmptyArgs<Op::kPutPubFh>>,
    Operation<PutFhArgs>, Operation<GetFhArgs, std::string_view>, Operation<SaveFhArgs>,
    Operation<RestoreFhArgs>, Operation<LookupArgs>, Operation<LookupPArgs>,
    Operation<ReadLinkArgs, std::string_view>, Operation<RemoveArgs, ChangeInfo>,
    Operation<SetNameFlagsArgs>, Operation<ExpectDirectoryArgs>, Operation<LinkArgs, ChangeInfo>,
    Operation<RenameArgs, RenameResult>, Operation<CreateArgs, CreateResult>,
    Operation<ReadDirArgs, ReadDirResult>, Operation<SecInfoArgs, std::vector<AuthFlavor>>,
    Operation<SecInfoNoNameArgs, std::vector<AuthFlavor>>, Operation<AccessArgs, AccessResult>,
    Operation<GetAttrArgs, Attributes>, Operation<SetAttrArgs, Bitmap>, Operation<VerifyArgs>,
    Operation<NVerifyArgs>, Operation<CommitArgs, Verifier>, Operation<TagCallArgs>,
    Operation<FindCallArgs, FindCallResult>, Operation<AppendArgs, AppendResult>,
    Operation<TestStateidArgs, std::vector<Status>>, Operation<ReclaimCompleteArgs>,
    Operation<ExtensionsArgs, ExtensionsResult>, Operation<SequenceArgs, SequenceResult>,
    Operation<ExchangeIdArgs, ExchangeIdResult>, Operation<CreateSessionArgs, CreateSessionResult>,
    Operation<CopyArgs, CopyResult>, Operation<AllocateArgs>, Operation<DeallocateArgs>,
    Operation<SeekArgs, SeekResult>, Operation<SetDeadlineArgs, int64_t>,
    Operation<ListReferralsArgs, std::vector<FsLocations>>,
    Operation<DescribeNamespaceArgs, NamespaceDescription>, Operation<SetGroupsArgs>,
    Operation<RegisterProcessArgs>, Operation<ListDisconnectedArgs, std::vector<std::string_view>>,
    Operation<ReleaseDeadArgs>, Operation<FenceDeadArgs>, Operation<CancelCallArgs>,
    Operation<SetCallAgeArgs>, Operation<ResumeSessionArgs, ResumeSessionResult>,
    Operation<CheckEpochArgs, CheckEpochResult>, Operation<ReportWitnessedArgs>,
    Operation<BeginResendArgs>, Operation<ListBlockersArgs, std::vector<Blocker>>,
    Operation<ReportWaitsArgs, std::optional<uint32_t>>,
    Operation<LeaseEntriesArgs, LeaseEntriesResult>,
    Operation<CacheDirectoryArgs, std::optional<CacheDirectoryResult>>,
    Operation<ListChangedFilesArgs, ListChangedFilesResult>, Operation<WatchDataArgs>,
    Operation<WindowGetArgs, WindowGetResult>, Operation<LeaseRecordArgs, std::string_view>,
    Operation<AcknowledgeChangesArgs>, Operation<AppendPartArgs, AppendResult>,
    Operation<GetXattrArgs, std::string_view>, Operation<SetXattrArgs, ChangeInfo>,
    Operation<ListXattrsArgs, ListXattrsResult>, Operation<RemoveXattrArgs, ChangeInfo>,
    Operation<DestroySessionArgs>, Operation<DestroyClientidArgs>, Operation<BackchannelCtlArgs>,
    Operation<BindConnToSessionArgs, BindConnToSessionResult>>;

}  // namespace rangefs::nfs

// WANT_DELEGATION and DELEGRETURN (RFC 8881 sections 18.49 and 18.6).

#include "state/arbitration/holders.h"
#include "state/delegation/delegations.h"
#include "state/delegation/recalls.h"
#include "state/linux_compat/stale_page_guard.h"
#include "state/model/stateids.h"
#include "state/operations/operations.h"
#include "state/recovery/grace.h"

namespace rangefs {
namespace {

using nfs::DelegationType;

/// If a restart interrupts its DELEGRETURN, Linux reclaims the delegation and the locks, and then
/// sends that DELEGRETURN again with the old stateid. It neither uses nor returns the new one.
bool is_return_from_before_restart(const Client& client, const FileState& file,
                                   const nfs::Stateid& stateid) {
  return file.is_delegated_to(client) && file.delegations.get_writer()->is_reclaimed &&
         client.is_reclaim_complete && !client.is_rangefs_library &&
         get_file_id(stateid) == file.id;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::WantDelegationArgs& args) {
  const uint32_t want = args.want & nfs::kWantMask;
  const bool is_reclaim = args.claim.type == nfs::ClaimType::kPrevious;
  if (compound.current.type != FileType::kRegular) return Status::kWrongType;
  if (want > nfs::kWantCancel || (!is_reclaim && args.claim.type != nfs::ClaimType::kFilehandle)) {
    return Status::kInval;
  }
  DelegationType type =
      want == nfs::kWantReadDelegation ? DelegationType::kRead : DelegationType::kWrite;
  if (is_reclaim) type = args.claim.previous_delegation;
  const uint32_t access = type == DelegationType::kRead ? nfs::kShareRead : nfs::kShareBoth;
  Client& client = compound.get_client();
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  RANGEFS_ASSIGN_OR_RETURN(metadata, compound.get_store().get_metadata(file->id));
  if (is_reclaim) {
    RANGEFS_RETURN_IF_ERROR(authorize_reclaim(compound, access, ReclaimBounds{}));
    if (type != DelegationType::kWrite && type != DelegationType::kRead) return Status::kReclaimBad;
    if (file->delegations.get_writer() != nullptr && !file->is_delegated_to(client))
      return Status::kReclaimConflict;
  } else {
    RANGEFS_RETURN_IF_ERROR(check_io_permissions(compound.caller, metadata, access));
    if (!client.is_reclaim_complete) return Status::kGrace;
    if (const auto refusal = find_delegation_refusal(compound, *file, want)) {
      compound.reply(*refusal);
      return Status::kOk;
    }
  }
  RANGEFS_ASSIGN_OR_RETURN(holder, acquire_holder(compound, *file, metadata, access));
  compound.reply(is_reclaim ? reclaim_delegation(compound, *file, *holder, metadata, type)
                            : grant_delegation(compound, *file, *holder, metadata, type));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::DelegReturnArgs& args) {
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  const nfs::Stateid stateid = resolve_current_stateid(compound, args.stateid);
  auto found = find_state(compound, *file, stateid);
  if (!found && found.error() == Status::kBadStateid &&
      is_return_from_before_restart(compound.get_client(), *file, stateid)) {
    found = NamedState{file->delegations.get_writer()->holder};
  }
  RANGEFS_ASSIGN_OR_RETURN(state, found);
  if (state.open != nullptr) return Status::kBadStateid;
  compound.add_statistic(&ServerStatistics::delegations_returned);
  if (file->is_delegated_to(compound.get_client())) {
    start_stale_page_guard(compound, *file, *state.holder);
  }
  end_delegation(*compound.context, *file,
                 *file->delegations.find_delegation(compound.get_client()));
  release_holder_if_unused(*compound.context, *file, *state.holder);
  return Status::kOk;
}

}  // namespace rangefs

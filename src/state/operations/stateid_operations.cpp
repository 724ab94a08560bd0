// TEST_STATEID and FREE_STATEID (RFC 8881 sections 18.48 and 18.38).

#include "state/arbitration/holders.h"
#include "state/model/stateids.h"
#include "state/operations/operations.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::TestStateidArgs& args) {
  compound.reply(static_cast<uint32_t>(args.stateids.size()));
  for (const nfs::Stateid& stateid : args.stateids) {
    if (get_file_id(stateid) == kSnapshotFileId) {
      compound.reply(Status::kOk);
      continue;
    }
    const LockedFile file = compound.get_server().files.lock_file_if_present(get_file_id(stateid));
    const auto state =
        file ? find_state(compound, *file, stateid) : tl::make_unexpected(Status::kBadStateid);
    compound.reply(state ? Status::kOk : state.error());
  }
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::FreeStateidArgs& args) {
  const nfs::Stateid stateid = resolve_current_stateid(compound, args.stateid);
  if (get_file_id(stateid) == kSnapshotFileId) return Status::kOk;
  const LockedFile file = compound.get_server().files.lock_file_if_present(get_file_id(stateid));
  if (!file) return Status::kBadStateid;
  RANGEFS_ASSIGN_OR_RETURN(state, find_state(compound, *file, stateid));
  if (state.lock == nullptr || file->locks.has_locks(state.lock->owner_id)) {
    return Status::kLocksHeld;
  }
  drop_lock_state(*compound.context, *file, *state.holder, state.lock->version.serial);
  return Status::kOk;
}

}  // namespace rangefs

#include "state/arbitration/io_access.h"

#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"

namespace rangefs {

Status authorize_io(Compound& compound, FileState& file, const FileMetadata& metadata,
                    const nfs::Stateid& stateid, uint32_t access) {
  RANGEFS_RETURN_IF_ERROR(check_regular_file(metadata.type));
  if (stateid == nfs::kAnonymousStateid || stateid == nfs::kBypassStateid) {
    RANGEFS_RETURN_IF_ERROR(check_io_permissions(compound.caller, metadata, access));
    RANGEFS_RETURN_IF_ERROR(wait_for_grace_and_recall(compound, file));
    const bool bypasses_reservations = stateid == nfs::kBypassStateid && access == nfs::kShareRead;
    return !bypasses_reservations && has_share_conflict(compound, file, access, 0) ? Status::kLocked
                                                                                   : Status::kOk;
  }
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_state(compound, file, resolve_current_stateid(compound, stateid)));
  const OpenState* open = state.open;
  // A write-only open may read, because clients read whole pages to modify them.
  if (open != nullptr && access == nfs::kShareWrite && (open->access & access) == 0) {
    return Status::kOpenMode;
  }
  // An open keeps its access whatever happens to the mode, for all users of its client who share
  // it.
  if (open == nullptr || (open->access & access) == 0) {
    RANGEFS_RETURN_IF_ERROR(check_io_permissions(compound.caller, metadata, access));
  }
  if (open != nullptr && (open->access & access) == 0 &&
      has_share_conflict(compound, file, access, 0, open->version.serial)) {
    return Status::kLocked;
  }
  return wait_for_recall(compound, file);
}

}  // namespace rangefs

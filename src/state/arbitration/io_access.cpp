#include "state/arbitration/io_access.h"

#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/model/filehandles.h"
#include "state/recovery/grace.h"

namespace rangefs {
namespace {

bool is_under_own_lock(const FileState& file, const Holder& holder, LockRange range,
                       LockKind kind) {
  return std::ranges::any_of(holder.lock_owner_ids, [&](const auto& owner) {
    return file.locks.find_covering_kind(owner.second, range) >= kind;
  });
}

/// Before its RECLAIM_COMPLETE, the library writes only what it had left unstable in its exclusive
/// ranges, which no other client can have cached or locked.
bool admit_resend(Compound& compound) {
  Client& client = compound.get_client();
  if (!client.is_resending_writes()) return false;
  const std::scoped_lock lock{client.mutex};
  record_reclaim_progress(compound.get_server(), client);
  return true;
}

}  // namespace

NfsResult<NamedState> check_io_access(Compound& compound, const IoRequest& request) {
  const auto& [file, metadata, stateid, access, range] = request;
  RANGEFS_RETURN_IF_ERROR(check_regular_file(metadata.type));
  if (stateid == nfs::kAnonymousStateid || stateid == nfs::kBypassStateid) {
    RANGEFS_RETURN_IF_ERROR(check_io_permissions(compound.caller, metadata, access));
    return NamedState{};
  }
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_state(compound, file, resolve_current_stateid(compound, stateid)));
  const OpenState* open = state.open;
  if (open == nullptr && access == nfs::kShareWrite &&
      !file.is_delegated_to(compound.get_client())) {
    return Failure{Status::kOpenMode};  // The stateid is a read delegation's.
  }
  // A write-only open may read, because clients read whole pages to modify them.
  if (open != nullptr && access == nfs::kShareWrite && (open->access & access) == 0) {
    return Failure{Status::kOpenMode};
  }
  // An open keeps its access whatever happens to the mode, for all users of its client who share
  // it.
  if (open == nullptr || (open->access & access) == 0) {
    RANGEFS_RETURN_IF_ERROR(check_io_permissions(compound.caller, metadata, access));
  }
  return state;
}

Status wait_for_io_conflicts(Compound& compound, const IoRequest& request,
                             const NamedState& state) {
  const auto& [file, metadata, stateid, access, range] = request;
  const Holder* holder = state.holder;
  if (state.open != nullptr && (state.open->access & access) == 0 &&
      has_share_conflict(compound, file, access, 0, state.open->version.serial)) {
    return Status::kLocked;
  }
  const bool is_write = access == nfs::kShareWrite;
  FileUse use = is_write ? FileUse::kWrite : FileUse::kRead;
  // The holder of a range caches neither the size nor anything past it.
  if (is_write && range.first >= metadata.size) use = FileUse::kMetadata;
  // In the grace period, an absent client may be caching any byte that nobody has locked, and may
  // have writes to resend.
  const bool ignores_grace =
      holder != nullptr && (file.grace_count == 0 || (is_write && admit_resend(compound)) ||
                            is_under_own_lock(file, *holder, range,
                                              is_write ? LockKind::kExclusive : LockKind::kShared));
  RANGEFS_RETURN_IF_ERROR(ignores_grace ? wait_for_recall(compound, file, use, range)
                                        : wait_for_grace_and_recall(compound, file, use, range));
  // Only now, because a delegation's holder sends its share reservations when it is recalled.
  const bool ignores_reservations =
      holder != nullptr || (stateid == nfs::kBypassStateid && !is_write);
  return !ignores_reservations && has_share_conflict(compound, file, access, 0) ? Status::kLocked
                                                                                : Status::kOk;
}

Status admit_read(Compound& compound, FileState& file, const FileMetadata& metadata,
                  const nfs::Stateid& stateid, LockRange range) {
  const IoRequest request{file, metadata, stateid, nfs::kShareRead, range};
  RANGEFS_ASSIGN_OR_RETURN(state, check_io_access(compound, request));
  return wait_for_io_conflicts(compound, request, state);
}

}  // namespace rangefs

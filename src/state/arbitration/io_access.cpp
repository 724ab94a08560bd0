#include "state/arbitration/io_access.h"

#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/arbitration/record_leases.h"
#include "state/linux_compat/delayed_writes.h"
#include "state/linux_compat/resent_writes.h"
#include "state/model/filehandles.h"
#include "state/model/stateids.h"
#include "state/recovery/grace.h"
#include "state/session/change_reports.h"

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
  if (client.is_reclaim_complete || (client.features & nfs::kFeatureCallRecords) == 0) return false;
  const std::scoped_lock lock{client.mutex};
  record_reclaim_progress(compound.get_server(), client);
  return true;
}

/// `state` is empty for an anonymous stateid.
Status wait_for_io_conflicts(Compound& compound, FileState& file, const FileMetadata& metadata,
                             const NamedState& state, uint32_t access, LockRange range) {
  Holder* holder = state.holder;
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
  if (is_write) {
    RANGEFS_RETURN_IF_ERROR(wait_for_record_leases(compound, file, range));
    RANGEFS_RETURN_IF_ERROR(check_resent_write(file, holder, state.open, range));
    supersede_delayed_writes(compound, file, range);
  }
  if (use == FileUse::kWrite && (holder == nullptr || holder->lock_states.empty())) {
    file.count_access(holder, LockKind::kExclusive);
  }
  if (is_write) report_change(compound, file, /*may_resize=*/range.last >= metadata.size);
  return Status::kOk;
}

}  // namespace

Status check_write_deadline(const Compound& compound, FileState& file) {
  if (compound.write_deadline == TimePoint::max()) return Status::kOk;
  if (compound.is_past_write_deadline()) return Status::kDelay;
  file.has_remotely_guarded_write = true;
  return Status::kOk;
}

Status authorize_io(Compound& compound, FileState& file, const FileMetadata& metadata,
                    const nfs::Stateid& stateid, uint32_t access, LockRange range) {
  RANGEFS_RETURN_IF_ERROR(check_regular_file(metadata.type));
  if (access == nfs::kShareWrite) RANGEFS_RETURN_IF_ERROR(check_write_deadline(compound, file));
  if (stateid == nfs::kAnonymousStateid || stateid == nfs::kBypassStateid) {
    RANGEFS_RETURN_IF_ERROR(check_io_permissions(compound.caller, metadata, access));
    RANGEFS_RETURN_IF_ERROR(wait_for_io_conflicts(compound, file, metadata, {}, access, range));
    const bool bypasses_reservations = stateid == nfs::kBypassStateid && access == nfs::kShareRead;
    return !bypasses_reservations && has_share_conflict(compound, file, access, 0) ? Status::kLocked
                                                                                   : Status::kOk;
  }
  RANGEFS_ASSIGN_OR_RETURN(state,
                           find_state(compound, file, resolve_current_stateid(compound, stateid)));
  const OpenState* open = state.open;
  if (open == nullptr && access == nfs::kShareWrite &&
      !file.is_delegated_to(compound.get_client())) {
    return Status::kOpenMode;  // The stateid is a read delegation's.
  }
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
  return wait_for_io_conflicts(compound, file, metadata, state, access, range);
}

Status clear_set_id_bits(Compound& compound, const FileMetadata& metadata) {
  const auto mode = get_mode_after_write(compound.caller, metadata);
  if (!mode) return Status::kOk;
  const auto result = compound.get_store().update_metadata(metadata.file_id, {.mode = mode});
  return result ? Status::kOk : convert_error(result.error());
}

}  // namespace rangefs

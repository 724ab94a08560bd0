#include "state/arbitration/io_access.h"

#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/model/filehandles.h"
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
  if (!client.is_resending_writes()) return false;
  const std::scoped_lock lock{client.mutex};
  record_reclaim_progress(compound.get_server(), client);
  return true;
}

/// A mount that has not returned cannot be told of a change. The previous instance would have
/// waited for it no longer than this.
Status wait_for_absent_mounts(Compound& compound, FileState& file, FileUse use, LockRange range,
                              bool may_resize) {
  ServerState& server = compound.get_server();
  if (server.get_lease_time() >= kChangeAcknowledgementTimeout ||
      !may_have_unreported_cache(file, may_resize)) {
    return Status::kOk;
  }
  server.timers.add_timer(kChangeAcknowledgementTimeout, compound.shared_from_this(),
                          wake_compound);
  return park_on_file(compound, file, Status::kGrace, use, range);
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
  // In the grace period, an absent client may be caching any byte in its bounds that nobody has
  // locked, and may have writes to resend.
  const bool is_resend =
      holder != nullptr && file.grace_count > 0 && is_write && admit_resend(compound);
  const bool ignores_grace =
      holder != nullptr && (file.grace_count == 0 || is_resend ||
                            is_under_own_lock(file, *holder, range,
                                              is_write ? LockKind::kExclusive : LockKind::kShared));
  const bool reaches_end = range.last >= metadata.size;
  if (!ignores_grace) {
    GraceUse::Kind kind = is_write ? GraceUse::Kind::kWrite : GraceUse::Kind::kRead;
    // Only a change of the size has such a range.
    if (is_write && range.last == LockRange::kLastOffset) kind = GraceUse::Kind::kOther;
    RANGEFS_RETURN_IF_ERROR(wait_for_grace(compound, file, use, range, {kind, range, reaches_end}));
  }
  if (is_write && !is_resend) {
    RANGEFS_RETURN_IF_ERROR(wait_for_absent_mounts(compound, file, use, range, reaches_end));
  }
  RANGEFS_RETURN_IF_ERROR(wait_for_recall(compound, file, use, range));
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

void record_write_stability(const Compound& compound, FileState& file, bool is_unstable) {
  const uint64_t serial = is_unstable ? compound.get_client().serial : 0;
  const bool is_same_writer = std::exchange(file.unstable_client_serial, serial) == serial;
  if (!is_unstable) return;
  const LogPosition change =
      compound.get_store().get_metadata(file.id).value_or(FileMetadata{}).change;
  if (is_same_writer && change == file.unstable_end_position) return;
  file.unstable_start_position = file.unstable_end_position = change;
}

LogPosition get_read_dependency(const Compound& compound, const FileState& file,
                                LogPosition position) {
  if (file.unstable_client_serial == compound.get_client().serial &&
      position <= file.unstable_end_position) {
    position = std::min(position, file.unstable_start_position);
  }
  const StoreReader& store = compound.get_store();
  // The last position changes with each mutation, so reading it costs a cache miss.
  if (position <= store.get_durable_position()) return 0;
  return std::min(position, store.get_last_position());
}

}  // namespace rangefs

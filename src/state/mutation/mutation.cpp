#include "state/mutation/mutation.h"

#include "state/arbitration/io_access.h"
#include "state/linux_compat/kernel_client_guard.h"
#include "state/mutation/audit_records.h"
#include "state/mutation/entry_recalls.h"
#include "state/session/change_leases.h"
#include "state/session/change_reports.h"

namespace rangefs {
namespace {

/// Whether the locks that guard the change still hold. The mutexes of the change must be held: the
/// thread may have been paused or blocked for any time since the operation began, and the next
/// holder's requests wait only for those mutexes.
Status check_guarding_locks(const Compound& compound) {
  const Client& client = compound.get_client();
  if (client.is_revoked || client.is_fenced) return Status::kExpired;
  const bool is_late = compound.write_deadline != TimePoint::max() &&
                       compound.is_past_write_deadline(compound.get_server().options.read_clock());
  return is_late ? Status::kDelay : Status::kOk;
}

void reserve_for_queued_write(Compound& compound, FileState& file) {
  std::shared_ptr<void> reservation = file.write_reservation.lock();
  if (!reservation) file.write_reservation = reservation = std::make_shared<char>();
  compound.progress.write_reservation = std::move(reservation);
}

}  // namespace

Status apply_mutation(Mutation& mutation) {
  Compound& compound = mutation.compound_;
  ServerState& server = compound.get_server();
  if (compound.is_past_write_deadline(compound.context->now)) return Status::kDelay;
  RANGEFS_RETURN_IF_ERROR(mutation.check_access());
  KernelClientGuard kernel_guard{compound};
  RANGEFS_RETURN_IF_ERROR(kernel_guard.check_change());
  RANGEFS_RETURN_IF_ERROR(mutation.wait_for_conflicts());
  RANGEFS_RETURN_IF_ERROR(wait_for_entry_leases(compound, mutation.list_changed_files()));
  RANGEFS_RETURN_IF_ERROR(check_guarding_locks(compound));

  const MutationEffects effects = mutation.plan_effects();
  if (!effects.audit_events.empty()) {
    if (server.observer.has_backlog()) return Status::kDelay;
    if (!effects.frees_space && server.observer.is_out_of_space()) return Status::kNoSpc;
  }
  if (FileState* file = effects.written_file) {
    RANGEFS_RETURN_IF_ERROR(wait_for_change_leases(compound, *file, effects.may_resize));
    record_write_stability(compound, *file, effects.is_unstable);
    report_change(compound, *file, effects.may_resize);
    kernel_guard.record_write(*file, effects.written_range);
  }
  auto audit_records = put_audit_records(server, effects.changed_file_id, effects.audit_events);
  const NfsResult<LogPosition> result = mutation.change_store(server.mutable_store_);
  if (!result) {
    erase_audit_records(server, audit_records);
    if (result.error() == kSuspended && effects.written_file != nullptr &&
        (compound.wait_kind || compound.progress.was_parked)) {
      reserve_for_queued_write(compound, *effects.written_file);
    }
    return result.error();
  }
  const LogPosition position = *result;
  if (!effects.is_unstable) compound.require_durable(position);
  if (effects.is_unstable && position != 0) effects.written_file->unstable_end_position = position;
  publish_audit_records(server, position, std::move(audit_records));
  mutation.update_state();
  return Status::kOk;
}

}  // namespace rangefs

#include "state/mutation/mutation.h"

#include "state/linux_compat/kernel_client_guard.h"
#include "state/session/change_reports.h"

namespace rangefs {

Status apply_mutation(Mutation& mutation) {
  Compound& compound = mutation.compound_;
  ServerState& server = compound.get_server();
  if (compound.is_past_write_deadline()) return Status::kDelay;
  RANGEFS_RETURN_IF_ERROR(mutation.check_access());
  KernelClientGuard kernel_guard{compound};
  RANGEFS_RETURN_IF_ERROR(kernel_guard.check_change());
  RANGEFS_RETURN_IF_ERROR(mutation.wait_for_conflicts());

  MutationEffects effects = mutation.plan_effects();
  if (!effects.audit_events.empty() && server.observer.has_backlog()) return Status::kDelay;
  if (FileState* file = effects.written_file) {
    if (compound.has_write_deadline()) file->has_remotely_guarded_write = true;
    report_change(compound, *file, effects.may_resize);
    kernel_guard.record_write(*file, effects.written_range);
  }
  RANGEFS_ASSIGN_OR_RETURN(position, mutation.change_store(server.store));
  if (!effects.is_unstable) compound.require_durable(position);
  for (FileChange& event : effects.audit_events) {
    server.observer.record_file_change(std::move(event));
  }
  mutation.update_state();
  return Status::kOk;
}

}  // namespace rangefs

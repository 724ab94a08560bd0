// The private operations with which a client reports a wait.

#include "state/model/file_waits.h"
#include "state/operations/operations.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::ReportLocalWaitArgs& args) {
  if (args.first_offset > args.last_offset ||
      std::max(args.waiting_owner.size(), args.holding_owner.size()) > nfs::kMaxOwnerSize) {
    return Status::kInval;
  }
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  if (!file->delegations.has_delegation(compound.get_client())) return Status::kBadStateid;
  compound.add_statistic(&ServerStatistics::local_wait_reports);
  record_local_wait(compound, *file, args);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SetCallAgeArgs& args) {
  const ServerState& server = compound.get_server();
  const TimePoint now = compound.context->now;
  const Duration age = std::chrono::milliseconds{args.age_ms};
  // The age is in real time, which includes the pauses that lease time omits.
  compound.call_start_time =
      server.get_lease_time() - (age - server.pauses.get_paused_duration(now - age, now));
  return Status::kOk;
}

}  // namespace rangefs

#include "state/model/file_waits.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

/// Linux waits up to 15 s before it retries after NFS4ERR_DELAY.
constexpr Duration kRetryReservation = 20s;

void handle_file_timer(EventContext& context, FileState& file) {
  file.timer_deadline = kNever;
  const LeaseTime now = context.server.get_lease_time();
  absl::erase_if(file.reservations,
                 [&](const auto& reservation) { return reservation.second <= now; });
  for (const auto& [client_serial, end] : file.reservations) {
    schedule_file_check(context.server, file, end);
  }
  context.server.handlers.check_file(context, file);
}

}  // namespace

void schedule_file_check(ServerState& server, FileState& file, LeaseTime deadline) {
  deadline = std::max(deadline, server.get_lease_time() + kTickInterval);
  if (deadline >= file.timer_deadline) return;
  file.timer_deadline = deadline;
  server.timers.add_timer(deadline, [file_id = file.id, deadline](EventContext& context) {
    const LockedFile checked = context.server.files.lock_file_if_present(file_id);
    if (checked && checked->timer_deadline == deadline) handle_file_timer(context, *checked);
  });
}

Status park_on_file(Compound& compound, FileState& file, Status retry_status) {
  if (!try_park(compound)) {
    reserve_file(compound.get_server(), file, compound.get_client().serial, kRetryReservation);
    return retry_status;
  }
  file.parked_compounds.push_back(compound.shared_from_this());
  compound.progress.parked_file_id = file.id;
  return kSuspended;
}

void leave_parked_file(Compound& compound) {
  const FileId file_id = std::exchange(compound.progress.parked_file_id, 0);
  if (const LockedFile file = compound.get_server().files.lock_file_if_present(file_id)) {
    std::erase(file->parked_compounds, compound.shared_from_this());
  }
}

void wake_parked_compounds(EventContext& context, FileState& file) {
  if (file.parked_compounds.empty()) return;
  file.contention_time = context.server.get_lease_time();
  for (auto& compound : std::exchange(file.parked_compounds, {})) {
    wake_compound(context, std::move(compound));
  }
}

void reserve_file(ServerState& server, FileState& file, uint64_t client_serial, Duration duration) {
  const LeaseTime end = server.get_lease_time() + duration;
  file.reservations[client_serial] = end;
  schedule_file_check(server, file, end);
}

}  // namespace rangefs

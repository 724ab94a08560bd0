#include "state/file_timer.h"

#include "state/delegations.h"
#include "state/lock_queue.h"
#include "state/nfs_server.h"

namespace rangefs {
namespace {

void check_file(EventContext& context, FileState& file) {
  file.timer_deadline = kNever;
  const LeaseTime now = context.server.get_lease_time();
  absl::erase_if(file.reservations,
                 [&](const auto& reservation) { return reservation.second <= now; });
  for (const auto& [client_serial, end] : file.reservations) {
    schedule_file_check(context.server, file, end);
  }
  check_recall(context, file);
  check_lock_waiters(context, file);
}

}  // namespace

void schedule_file_check(ServerState& server, FileState& file, LeaseTime deadline) {
  deadline = std::max(deadline, server.get_lease_time() + NfsServer::kTickInterval);
  if (deadline >= file.timer_deadline) return;
  file.timer_deadline = deadline;
  server.timers.add_timer(deadline, [file_id = file.id, deadline](EventContext& context) {
    const LockedFile checked = context.server.files.lock_file_if_present(file_id);
    if (checked && checked->timer_deadline == deadline) check_file(context, *checked);
  });
}

}  // namespace rangefs

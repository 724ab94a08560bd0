// LEASE_DIRECTORY, and the wait of the operations that change a directory.

#include "state/operations/directory_leases.h"

#include "state/operations/operations.h"

namespace rangefs {

Status wait_for_directory_leases(Compound& compound, std::initializer_list<FileId> directory_ids) {
  ServerState& server = compound.get_server();
  Duration wait{};
  for (const FileId directory_id : directory_ids) {
    if (directory_id == 0) continue;
    wait = std::max(wait, server.directory_leases.request_change(
                              directory_id, compound.get_client().serial, compound.context->now));
  }
  if (wait == Duration{}) return Status::kOk;
  if (!try_park(compound)) return Status::kDelay;
  server.timers.add_timer(server.get_lease_time() + wait,
                          [waiter = compound.shared_from_this()](EventContext& context) {
                            wake_compound(context, waiter);
                          });
  return kSuspended;
}

Status execute_operation(Compound& compound, const nfs::LeaseDirectoryArgs& /*args*/) {
  ServerState& server = compound.get_server();
  Duration duration{};
  if (compound.current.type == FileType::kDirectory) {
    // The event's time can precede the sending of its request, from which the client counts.
    const TimePoint now = server.options.read_clock();
    const std::scoped_lock lock{server.namespace_mutex};
    duration = server.directory_leases.grant_lease(compound.current.file_id,
                                                   compound.get_client().serial, now);
  }
  compound.reply(static_cast<uint32_t>(duration / std::chrono::microseconds{1}));
  return Status::kOk;
}

}  // namespace rangefs

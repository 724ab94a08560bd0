#include "state/recovery/resend_grace.h"

#include "state/linux_compat/kernel_client_guard.h"
#include "state/linux_compat/pending_changes.h"
#include "state/recovery/file_grace.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

/// How long a client that has just reclaimed may be silent while a lock request waits for it.
constexpr Duration kSilenceTimeout = std::chrono::seconds{5};

struct ResendGrace {
  std::shared_ptr<Client> client;
  std::vector<FileId> file_ids;
  ResendDrains drains;
  LeaseTime start_time{};
};

bool has_waiting_request(ServerState& server, const ResendGrace& grace) {
  return std::ranges::any_of(grace.file_ids, [&](FileId file_id) {
    return !server.files.lock_file(file_id)->waits.empty();
  });
}

bool is_finished(ServerState& server, const ResendGrace& grace) {
  const Duration lease = server.options.lease;
  const bool is_urgent = server.get_lease_time() >= grace.start_time + kSilenceTimeout &&
                         has_waiting_request(server, grace);
  return are_resends_settled(server, *grace.client, grace.drains,
                             is_urgent ? std::min(kSilenceTimeout, lease) : lease);
}

/// Requires the file's mutex.
void release_file_record(ServerState& server, Client& client, FileId file_id) {
  const std::scoped_lock lock{client.mutex};
  client.kernel.resend_file_ids.erase(file_id);
  client.kernel.has_resend_grace = !client.kernel.resend_file_ids.empty();
  if (!client.files.contains(file_id)) {
    server.raise_barrier(erase_client_file(server, client, file_id));
  }
}

void schedule_release(ServerState& server, const std::shared_ptr<ResendGrace>& grace) {
  const LeaseTime now = server.get_lease_time();
  const Duration pause = now < grace->start_time + kSilenceTimeout ? kTickInterval : kMaxTickGap;
  // Until kRetryMargin, Linux can still send a retry that an identical request was taken for.
  const LeaseTime check_time = std::max(now + pause, grace->start_time + kRetryMargin);
  server.timers.add_timer(check_time, [grace](EventContext& context) {
    if (!is_finished(context.server, *grace)) return schedule_release(context.server, grace);
    for (const FileId file_id : grace->file_ids) {
      const LockedFile file = context.server.files.lock_file(file_id);
      release_file_record(context.server, *grace->client, file_id);
      --file->resend_grace_count;
      release_grace_reference(context, *file);
    }
  });
}

}  // namespace

void extend_grace_for_resends(ServerState& server, std::shared_ptr<Client> client,
                              std::vector<FileId> file_ids) {
  for (const FileId file_id : file_ids) {
    const LockedFile file = server.files.lock_file(file_id);
    ++file->resend_grace_count;
    add_grace_reference(server, *file);
  }
  const ResendDrains drains = request_resend_drains(server, *client);
  schedule_release(server,
                   std::make_shared<ResendGrace>(ResendGrace{std::move(client), std::move(file_ids),
                                                             drains, server.get_lease_time()}));
}

}  // namespace rangefs

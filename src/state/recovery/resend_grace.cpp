#include "state/recovery/resend_grace.h"

#include "state/linux_compat/kernel_client_guard.h"
#include "state/recovery/file_grace.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

struct ResendGrace {
  std::shared_ptr<Client> client;
  std::vector<FileId> file_ids;
};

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
  server.timers.add_timer(server.get_lease_time() + kTickInterval, [grace](EventContext& context) {
    if (!are_resends_settled(context.server, *grace->client)) {
      return schedule_release(context.server, grace);
    }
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
  schedule_release(
      server, std::make_shared<ResendGrace>(ResendGrace{std::move(client), std::move(file_ids)}));
}

}  // namespace rangefs

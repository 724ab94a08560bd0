#include "state/mutation/entry_recalls.h"

#include "state/session/callbacks.h"

namespace rangefs {
namespace {

/// After an error, the change waits for the lease's expiry instead.
void handle_recall_reply(EventContext& context, const Client& /*client*/, const Callback& callback,
                         XdrReader* reader) {
  if (reader == nullptr) return;
  const auto recall = XdrReader{callback.arguments}.read_value<nfs::DirectoryRecall>();
  for (const auto& waiter : context.server.entry_leases.release_lease(recall.serial)) {
    if (auto compound = waiter.lock()) wake_compound(context, std::move(compound));
  }
}

void send_recall(ServerState& server, const EntryLeaseTable::Lease& lease) {
  const std::shared_ptr<Client> client = lease.client.lock();
  if (!client) return;
  auto callback = std::make_shared<Callback>();
  callback->op = nfs::CallbackOp::kRecallDirectory;
  callback->arguments =
      encode_xdr(nfs::DirectoryRecall{.part = {lease.directory_id}, .serial = lease.serial});
  callback->handle_reply = handle_recall_reply;
  send_callback(server, *client, std::move(callback));
}

}  // namespace

Status wait_for_entry_leases(Compound& compound, std::span<const FileId> file_ids) {
  ServerState& server = compound.get_server();
  const TimePoint now = compound.context->now;
  if (!server.entry_leases.has_leases(now)) return Status::kOk;
  TimePoint ready_time = now;
  for (const FileId file_id : file_ids) {
    if (file_id == 0) continue;
    const auto change = server.entry_leases.request_change(file_id, compound.weak_from_this(), now);
    for (const EntryLeaseTable::Lease& lease : change.recalls) send_recall(server, lease);
    ready_time = std::max(ready_time, change.ready_time);
  }
  if (ready_time == now) return Status::kOk;
  if (!try_park(compound)) return Status::kDelay;
  server.timers.add_timer(server.get_lease_time() + (ready_time - now),
                          [waiter = compound.shared_from_this()](EventContext& context) {
                            wake_compound(context, waiter);
                          });
  return kSuspended;
}

}  // namespace rangefs

#include "state/arbitration/directory_recalls.h"

#include "state/session/callbacks.h"

namespace rangefs {
namespace {

/// After an error, the change waits for the holder's lease instead.
void handle_recall_reply(EventContext& context, const Client& /*client*/, const Callback& callback,
                         XdrReader* reader) {
  uint32_t remaining_us = 0;
  if (reader == nullptr || !(*reader)(remaining_us)) return;
  ServerState& server = context.server;
  const auto recall = XdrReader{callback.arguments}.read_value<nfs::DirectoryRecall>();
  // The event's time can precede the sending of its reply.
  const TimePoint release_time =
      remaining_us == 0 ? TimePoint{}
                        : server.options.read_clock() + std::chrono::microseconds{remaining_us};
  const std::scoped_lock lock{server.namespace_mutex};
  if (!server.directory_caches.record_answer(recall, release_time)) return;
  for (const auto& waiter : std::exchange(server.directory_waiters, {})) {
    if (auto compound = waiter.lock()) wake_compound(context, std::move(compound));
  }
}

/// Returns how long the compound must wait, unless a holder answers earlier.
Duration recall_parts(Compound& compound, std::span<const nfs::DirectoryPart> parts) {
  ServerState& server = compound.get_server();
  const TimePoint now = compound.context->now;
  const auto change =
      server.directory_caches.request_change(compound.get_client().serial, parts, now);
  for (const auto& [holder, recall] : change.recalls) {
    const std::shared_ptr<Client> client = holder.lock();
    if (!client) continue;
    auto callback = std::make_shared<Callback>();
    callback->op = nfs::CallbackOp::kRecallDirectory;
    callback->arguments = encode_xdr(recall);
    callback->handle_reply = handle_recall_reply;
    send_callback(server, *client, std::move(callback));
  }
  return std::max(change.ready_time, now) - now;
}

}  // namespace

Status wait_for_directory_leases(Compound& compound, std::initializer_list<FileId> directory_ids,
                                 std::initializer_list<FileId> relocated_ids) {
  ServerState& server = compound.get_server();
  boost::container::small_vector<nfs::DirectoryPart, 6> parts;
  for (const FileId directory_id : directory_ids) {
    if (directory_id == 0) continue;
    parts.push_back({directory_id});
    server.directory_holdoffs.record_change(directory_id, compound.get_client().serial,
                                            compound.context->now);
  }
  if (parts.empty()) return Status::kOk;
  for (const FileId directory_id : relocated_ids) {
    if (directory_id != 0) parts.push_back({.directory_id = directory_id, .is_location = true});
  }
  const Duration wait = recall_parts(compound, {parts.data(), parts.size()});
  if (wait == Duration{}) return Status::kOk;
  if (!try_park(compound)) return Status::kDelay;
  std::erase_if(server.directory_waiters, [](const auto& waiter) { return waiter.expired(); });
  server.directory_waiters.push_back(compound.weak_from_this());
  server.timers.add_timer(server.get_lease_time() + wait,
                          [waiter = compound.shared_from_this()](EventContext& context) {
                            wake_compound(context, waiter);
                          });
  return kSuspended;
}

}  // namespace rangefs

#include "state/session/change_leases.h"

#include <xxhash.h>

#include "state/session/callbacks.h"
#include "wire/change_types.h"

namespace rangefs {
namespace {

/// How long a mount has to answer a recall before the other groups are told.
constexpr Duration kNoticeDelay = std::chrono::milliseconds{100};

/// The same in every group: the library appends ".INDEX" to its owner in all but the first.
uint64_t get_mount_id(std::string_view owner) {
  const size_t suffix_offset = owner.find_last_not_of("0123456789");
  if (suffix_offset != std::string_view::npos && owner[suffix_offset] == '.') {
    owner = owner.substr(0, suffix_offset);
  }
  return XXH3_64bits(owner.data(), owner.size());
}

/// Returns the recall's ID, which differs from those of other groups and server instances.
uint64_t add_recall(ServerState& server, std::vector<uint64_t> mount_ids, LeaseTime deadline) {
  const uint64_t recall_id = server.generate_random<uint64_t>() | 1;
  server.lease_recalls.add_recall({recall_id, std::move(mount_ids)});
  server.timers.add_timer(deadline,
                          [=](EventContext& context) { end_lease_recall(context, recall_id); });
  return recall_id;
}

void handle_recall_reply(EventContext& context, const Client& /*client*/, const Callback& callback,
                         XdrReader* reader) {
  if (reader != nullptr) end_lease_recall(context, callback.recall_id);
}

/// Returns the ID of the client's latest recall, or 0 if it has had none.
uint64_t recall_lease(ServerState& server, Client& client) {
  ChangedFiles& changes = client.changed_files;
  std::unique_lock lock{client.mutex};
  changes.lease_holdoff_end = server.get_lease_time() + nfs::kChangeLeaseHoldoff;
  if (!std::exchange(changes.has_lease, false)) return changes.recall_id;
  changes.recall_serial = ++changes.last_serial;
  const uint64_t recall_id = changes.recall_id =
      add_recall(server, {get_mount_id(client.name.owner)}, client.lease_expiry);
  lock.unlock();
  auto callback = std::make_shared<Callback>();
  callback->op = nfs::CallbackOp::kFilesChanged;
  callback->recall_id = recall_id;
  callback->handle_reply = handle_recall_reply;
  send_callback(server, client, std::move(callback));
  return recall_id;
}

}  // namespace

bool is_change_reported(const Compound& compound, const Holder& holder, bool may_resize) {
  return (may_resize || holder.is_watching || holder.triggered_serial != 0) &&
         holder.client.get() != &compound.get_client() &&
         holder.client->has_feature(nfs::kFeatureChangeReports);
}

void inherit_change_leases(ServerState& server) {
  std::vector<uint64_t> mount_ids;
  for (const auto& [key, recovery] : server.absent_clients) {
    if (std::ranges::any_of(recovery->files, [](const auto& entry) {
          return entry.second.bounds.has_unreported_cache(/*may_resize=*/true);
        })) {
      mount_ids.push_back(get_mount_id(recovery->name.owner));
    }
  }
  if (mount_ids.empty()) return;
  server.inherited_recall_id = add_recall(server, std::move(mount_ids), server.grace_end);
}

Status wait_for_change_leases(Compound& compound, FileState& file, bool may_resize) {
  ServerState& server = compound.get_server();
  if (!server.kernel_clients.has_peer_groups) return Status::kOk;
  bool must_wait = false;
  const auto await_recall = [&](uint64_t recall_id, Duration notice_delay) {
    must_wait |= server.lease_recalls.add_waiter(recall_id, compound.weak_from_this(),
                                                 server.get_lease_time() + notice_delay);
  };
  // The previous instance has recalled the leases for the write that a resend repeats.
  if (!compound.get_client().is_resending_writes() &&
      std::ranges::any_of(file.grace_bounds, [=](const ReclaimBounds& bounds) {
        return bounds.has_unreported_cache(may_resize);
      })) {
    await_recall(server.inherited_recall_id, {});
  }
  for (const auto& [client_serial, holder] : file.holders) {
    if (is_change_reported(compound, *holder, may_resize) &&
        holder->client->has_feature(nfs::kFeatureChangeLeases)) {
      await_recall(recall_lease(server, *holder->client), kNoticeDelay);
    }
  }
  if (!must_wait) return Status::kOk;
  if (!try_park(compound)) return Status::kDelay;
  // The timer owns the compound: the table does not.
  server.timers.add_timer(compound.park_deadline,
                          [parked = compound.shared_from_this()](EventContext& context) {
                            wake_compound(context, parked);
                          });
  return kSuspended;
}

uint32_t get_change_lease_flags(const ServerState& server, const Client& client) {
  if (!client.has_feature(nfs::kFeatureChangeLeases)) return 0;
  const ChangedFiles& changes = client.changed_files;
  // Outside a cluster no change recalls the lease.
  const bool has_lease = changes.has_lease && server.kernel_clients.has_peer_groups;
  return (has_lease ? nfs::kSequenceHasChangeLease : 0) |
         (changes.notice_serial <= changes.acknowledged_serial ? nfs::kSequenceHasNoNotice : 0);
}

void grant_change_lease(const ServerState& server, Client& client) {
  ChangedFiles& changes = client.changed_files;
  changes.has_lease |= changes.acknowledged_serial == changes.last_serial &&
                       server.get_lease_time() >= changes.lease_holdoff_end;
}

void end_lease_recall(EventContext& context, uint64_t recall_id) {
  for (const auto& waiter : context.server.lease_recalls.end_recall(recall_id)) {
    if (auto compound = waiter.lock()) wake_compound(context, std::move(compound));
  }
}

void apply_lease_notice(ServerState& server, const LeaseNotice& notice) {
  const absl::btree_set<uint64_t> mount_ids{notice.mount_ids.begin(), notice.mount_ids.end()};
  const std::scoped_lock registry_lock{server.registry_mutex};
  for (const auto& [client_id, client] : server.clients) {
    if (!mount_ids.contains(get_mount_id(client->name.owner))) continue;
    const std::scoped_lock lock{client->mutex};
    client->changed_files.notice_serial = ++client->changed_files.last_serial;
  }
}

}  // namespace rangefs

// The methods of NfsServer that find and end waits.

#include "state/locking/lock_queue.h"
#include "state/nfs_server.h"
#include "state/session/callbacks.h"
#include "state/session/client_record.h"
#include "state/session/leases.h"
#include "wire/admin_types.h"
#include "wire/extensions.h"
#include "wire/process_names.h"

namespace rangefs {
namespace {

constexpr Duration kRevocationResendInterval = std::chrono::seconds{1};
constexpr Duration kProbeTimeout = std::chrono::seconds{2};

void set_holder(CurrentWait& wait, LockOwnerIdentity party, Client& client, LeaseTime now,
                Duration min_silence) {
  wait.holder = std::move(party);
  const std::scoped_lock lock{client.mutex};
  wait.is_holder_silent = client.executing_count == 0 && now - client.contact_time >= min_silence;
  wait.remaining_time = std::max(client.lease_expiry.load() - now, Duration{});
}

/// Whether a client of this project fails to answer a callback. An idle client sends nothing for a
/// third of a lease, so this sends it one that changes nothing, for a later call to judge.
bool probe_for_silence(ServerState& server, Client& client) {
  const LeaseTime now = server.get_lease_time();
  {
    const std::scoped_lock lock{client.mutex};
    if (!client.is_rangefs_library || client.executing_count > 0 ||
        now - client.contact_time < kProbeTimeout) {
      return false;
    }
    for (const auto& session : client.sessions) {
      for (const CallbackSlot& slot : session->callback_slots) {
        if (slot.callback) return now - slot.send_time >= kProbeTimeout;
      }
    }
  }
  auto callback = std::make_shared<Callback>();
  callback->op = nfs::CallbackOp::kRecallSlot;
  callback->arguments = encode_xdr(uint32_t{UINT32_MAX});  // rsa_target_highest_slotid
  return !send_callback(server, client, std::move(callback));
}

CurrentWait describe_lock_wait(ServerState& server, const FileState& file, const LockWaiter& waiter,
                               TimePoint now) {
  CurrentWait wait{.file_id = file.id,
                   .duration = now - waiter.start_time,
                   .range = waiter.range,
                   .waiter = {waiter.client->name, waiter.uid, waiter.owner}};
  const OwnerId owner_id = find_owner_id(file, *waiter.client, waiter.owner);
  if (const auto conflict = file.locks.find_conflict({owner_id, waiter.range, waiter.kind})) {
    const LockOwner& owner = file.lock_owners.at(conflict->owner);
    // An idle client renews its lease three times a lease.
    set_holder(wait, owner.get_identity(), *owner.holder->client, server.get_lease_time(),
               Duration{server.options.lease} / 2);
    wait.is_holder_silent |= probe_for_silence(server, *owner.holder->client);
  }
  return wait;
}

/// Empty if the wait is over, although its request has not come back yet.
std::optional<CurrentWait> describe_file_wait(const ServerState& server, const FileState& file,
                                              const FileWait& entry, TimePoint now) {
  CurrentWait wait{.file_id = file.id,
                   .cause = entry.cause,
                   .duration = now - entry.start_time,
                   .range = entry.range,
                   .waiter = {entry.client->name, entry.uid, entry.process}};
  if (entry.cause == WaitCause::kGrace) {
    return file.grace_count > 0 ? std::optional{wait} : std::nullopt;
  }
  if (entry.cause == WaitCause::kLock) {
    if (!file.delegations.has_delegation(*entry.client)) return std::nullopt;
    wait.holder = {entry.client->name, entry.uid, entry.holding_owner};
    return wait;
  }
  for (const Delegation* delegation :
       file.delegations.find_conflicts(*entry.client, entry.use, entry.range)) {
    if (!delegation->recall) continue;
    const LeaseTime lease_time = server.get_lease_time();
    const Duration recall_age = lease_time - delegation->recall->ranges.front().start_lease_time;
    set_holder(wait, {delegation->client->name, delegation->holder->uid}, *delegation->client,
               lease_time, std::max<Duration>(recall_age, kMaxTickGap));
    return wait;
  }
  return std::nullopt;
}

/// The client's lock owners that belong to the process and have locks at the server, in order.
std::vector<std::pair<FileId, std::string>> list_process_owners(ServerState& server, Client& client,
                                                                uint32_t process_id) {
  std::vector<FileId> file_ids;
  {
    const std::scoped_lock lock{client.mutex};
    for (const auto& [file_id, record] : client.files) file_ids.push_back(file_id);
  }
  std::vector<std::pair<FileId, std::string>> owners;
  for (const FileId file_id : file_ids) {
    const LockedFile file = server.files.lock_file_if_present(file_id);
    const Holder* holder = file ? file->find_holder(client) : nullptr;
    if (holder == nullptr) continue;
    for (const auto& [name, owner_id] : holder->lock_owner_ids) {
      if (nfs::parse_process_name(name).process_id == process_id &&
          file->locks.has_locks(owner_id)) {
        owners.emplace_back(file_id, name);
      }
    }
  }
  return owners;
}

struct ProcessRevocation {
  uint32_t process_id = 0;
  LeaseTime deadline{};
  std::vector<std::pair<FileId, std::string>> owners;  ///< The process ID may be reused.
  std::weak_ptr<Callback> callback;
};

std::shared_ptr<Client> find_client(ServerState& server, uint64_t client_id) {
  const std::scoped_lock registry_lock{server.registry_mutex};
  const auto entry = server.clients.find(client_id);
  return entry == server.clients.end() ? nullptr : entry->second;
}

bool is_unconfirmed(Client& client, uint32_t process_id) {
  const std::scoped_lock lock{client.mutex};
  return client.unconfirmed_revocations.contains(process_id);
}

/// A mount that has answered ends the process's locks whatever happens to the server.
void handle_revocation_reply(EventContext& context, const Client& sender, const Callback& callback,
                             XdrReader* reader) {
  const auto client = find_client(context.server, sender.name.client_id);
  if (reader == nullptr || !client) return;
  const auto args = XdrReader{callback.arguments}.read_value<nfs::CallbackRevokeProcessArgs>();
  const std::scoped_lock lock{client->mutex};
  if (client->unconfirmed_revocations.erase(args.process_id) > 0) {
    record_fence_state(context.server, *client);
  }
}

/// The server cannot tell the process's writes from those of the mount's other users, so it never
/// releases the locks itself. If the mount does not, the whole mount is revoked.
void advance_revocation(ServerState& server, const std::shared_ptr<Client>& client,
                        ProcessRevocation revocation) {
  if (client->is_revoked) return;
  const bool is_confirmed = !is_unconfirmed(*client, revocation.process_id);
  if (!is_confirmed && revocation.callback.expired()) {
    auto callback = std::make_shared<Callback>();
    callback->op = nfs::CallbackOp::kRevokeProcess;
    callback->arguments = encode_xdr(nfs::CallbackRevokeProcessArgs{revocation.process_id});
    callback->handle_reply = handle_revocation_reply;
    revocation.callback = callback;
    send_callback(server, *client, std::move(callback));
  }
  const LeaseTime now = server.get_lease_time();
  if (now < revocation.deadline) {
    const LeaseTime time = is_confirmed ? revocation.deadline : now + kRevocationResendInterval;
    return server.timers.add_timer(time, client,
                                   [revocation](EventContext& context, const auto& alive) {
                                     advance_revocation(context.server, alive, revocation);
                                   });
  }
  const bool has_locks = std::ranges::any_of(
      list_process_owners(server, *client, revocation.process_id),
      [&](const auto& owner) { return std::ranges::binary_search(revocation.owners, owner); });
  if (has_locks || !is_confirmed) fence_client(server, client);
}

}  // namespace

std::vector<CurrentWait> NfsServer::list_waits(TimePoint now, Duration min_duration) const {
  std::vector<CurrentWait> waits;
  state_->files.visit_files_with_waits([&](const FileState& file) {
    for (const LockWaiter& waiter : file.lock_waiters) {
      if (now - waiter.start_time >= min_duration)
        waits.push_back(describe_lock_wait(*state_, file, waiter, now));
    }
    for (const FileWait& entry : file.waits) {
      if (now - entry.start_time < min_duration) continue;
      if (auto wait = describe_file_wait(*state_, file, entry, now))
        waits.push_back(std::move(*wait));
    }
  });
  const std::scoped_lock lock{state_->registry_mutex};
  for (CurrentWait& wait : waits) {
    if (wait.cause != WaitCause::kGrace) continue;
    wait.remaining_time = std::max(state_->grace_end - state_->get_lease_time(), Duration{});
  }
  return waits;
}

size_t NfsServer::count_process_owners(uint64_t client_id, uint32_t process_id) const {
  const auto client = find_client(*state_, client_id);
  return client ? list_process_owners(*state_, *client, process_id).size() : 0;
}

bool NfsServer::is_revocation_unconfirmed(uint64_t client_id, uint32_t process_id) const {
  const auto client = find_client(*state_, client_id);
  return client && is_unconfirmed(*client, process_id);
}

bool NfsServer::revoke_process(uint64_t client_id, uint32_t process_id) {
  const auto client = find_client(*state_, client_id);
  if (!client || !client->has_feature(nfs::kFeatureProcessRevocation)) return false;
  {
    const std::scoped_lock lock{client->mutex};
    client->unconfirmed_revocations.insert(process_id);
    record_fence_state(*state_, *client);
  }
  advance_revocation(*state_, client,
                     {.process_id = process_id,
                      .deadline = state_->get_lease_time() + state_->options.lease,
                      .owners = list_process_owners(*state_, *client, process_id)});
  return true;
}

}  // namespace rangefs

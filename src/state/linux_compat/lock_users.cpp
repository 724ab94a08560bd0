#include "state/linux_compat/lock_users.h"

#include "state/session/client_record.h"

namespace rangefs {
namespace {

/// A host that never returns leaves its record. Requires the records' mutex.
void erase_oldest_lock_user(ServerState& server) {
  auto& users = server.linux_records.lock_users;
  const auto oldest = std::ranges::min_element(users, {}, [](const auto& entry) {
    return std::pair{entry.second.lock_time, entry.second.record_id};
  });
  server.store.erase_row<KernelClientRow>({oldest->second.record_id});
  users.erase(oldest);
}

void expire_lock_user(EventContext& context, const std::shared_ptr<Client>& client) {
  ServerState& server = context.server;
  {
    auto& users = server.linux_records.lock_users;
    const std::scoped_lock lock{server.linux_records.mutex};
    // First, because a revocation releases them.
    const bool has_locks = client->delegation_count > 0 || client->lock_count > 0;
    if (client->is_revoked || client->is_fenced) return;
    const auto entry = users.find({client->name.owner, client->principal});
    if (entry != users.end() && has_locks) {
      entry->second.lock_time = server.get_lease_time();
    } else if (entry != users.end() &&
               server.get_lease_time() > entry->second.lock_time + server.options.lease) {
      server.store.erase_row<KernelClientRow>({entry->second.record_id});
      users.erase(entry);
    }
  }
  start_lock_user_expiry(server, client);
}

/// The record with an empty owner, which no client can have, stands for all unknown lock users.
void add_unknown_lock_users(ServerState& server, uint64_t record_id) {
  server.linux_records.lock_users[{}] = {.record_id = record_id, .lock_time = kNever};
  server.timers.add_timer(server.options.retention_period, [record_id](EventContext& context) {
    const std::scoped_lock lock{context.server.linux_records.mutex};
    context.server.linux_records.lock_users.erase({std::string{}, Principal{}});
    context.server.store.erase_row<KernelClientRow>({record_id});
  });
}

}  // namespace

void record_lock_user(Compound& compound) {
  const Client& client = compound.get_client();
  if (!client.is_linux) return;
  ServerState& server = compound.get_server();
  auto& users = server.linux_records.lock_users;
  const std::scoped_lock lock{server.linux_records.mutex};
  if (users.size() > 2 * server.options.limits.max_clients) erase_oldest_lock_user(server);
  LinuxRecords::LockUser& user = users[{client.name.owner, client.principal}];
  user.lock_time = server.get_lease_time();
  if (user.record_id == 0) {
    user.record_id = server.next_record_id++;
    user.position = server.store.put_row(
        {user.record_id}, KernelClientRow{.owner = client.name.owner,
                                          .uid = client.principal.uid,
                                          .peer_identity = client.principal.peer_identity});
  }
  compound.require_durable(user.position);
}

bool is_lock_user(ServerState& server, const std::string& owner, const Principal& principal) {
  const std::scoped_lock lock{server.linux_records.mutex};
  return server.linux_records.lock_users.contains({owner, principal});
}

void record_unknown_lock_users(ServerState& server) {
  if (is_lock_user(server, {}, {})) return;
  const uint64_t record_id = server.next_record_id++;
  server.raise_barrier(server.store.put_row({record_id}, KernelClientRow{}));
  add_unknown_lock_users(server, record_id);
}

bool may_be_lock_user(ServerState& server, const Client& client) {
  return client.is_linux && (is_lock_user(server, client) || is_lock_user(server, {}, {}));
}

void start_lock_user_expiry(ServerState& server, const std::shared_ptr<Client>& client) {
  if (!client->is_linux) return;
  server.timers.add_timer(server.get_lease_time() + server.options.lease, client, expire_lock_user);
}

void load_lock_users(ServerState& server) {
  for (const auto& [key, row] : load_record_rows<KernelClientRow>(server)) {
    server.linux_records.lock_users[{row.owner, {row.uid, row.peer_identity}}].record_id = key.id;
    if (row.owner.empty()) add_unknown_lock_users(server, key.id);
  }
}

}  // namespace rangefs

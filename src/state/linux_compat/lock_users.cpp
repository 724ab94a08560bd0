#include "state/linux_compat/lock_users.h"

#include "state/linux_compat/fences.h"
#include "state/linux_compat/former_hosts.h"
#include "state/linux_compat/overdue_retries.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

using Identity = KernelClientRecords::Identity;
using LockUser = KernelClientRecords::LockUser;
using LockUserIterator = std::map<Identity, LockUser>::iterator;

/// For each owner and principal. Past this, the row of the oldest boot is erased.
constexpr size_t kMaxEarlierBootCount = 4;
/// Stored in place of a client ID that several mounts share. No client has it.
constexpr uint64_t kSharedClientId = UINT64_MAX;

// The functions in this namespace require the records' mutex, unless they are timers.

Identity get_identity(const Client& client) { return {client.name.owner, client.verifier}; }

/// Precondition: the row has a verifier, as each fenced one does.
uint64_t get_fence_id(const KernelClientRow& row) {
  return make_fence_id(row.owner, row.verifier.value_or(nfs::Verifier{}));
}

/// Both IDs of its fence. Has the same precondition.
std::array<uint64_t, 2> list_fence_ids(const KernelClientRow& row) {
  return {get_fence_id(row), make_boot_id(row.owner, row.verifier.value_or(nfs::Verifier{}))};
}

void add_fences(KernelClientRecords& records, const KernelClientRow& row) {
  for (const uint64_t fence_id : list_fence_ids(row)) add_fence(records, fence_id);
}

void erase_fences(KernelClientRecords& records, const KernelClientRow& row) {
  for (const uint64_t fence_id : list_fence_ids(row)) erase_fence(records, fence_id);
}

bool are_fences_confirmed(const KernelClientRecords& records, const KernelClientRow& row) {
  return std::ranges::all_of(list_fence_ids(row),
                             [&](uint64_t id) { return is_fence_confirmed(records, id); });
}

bool has_principal(const KernelClientRow& row, const Principal& principal) {
  return row.uid == principal.uid && row.peer_identity == principal.peer_identity;
}

void store_row(ServerState& server, LockUser& user) {
  if (user.record_id == 0) user.record_id = server.next_record_id++;
  user.position = server.store.put_row({user.record_id}, user.row);
}

void set_mount(ServerState& server, LockUser& user, const Client& client) {
  if (user.client_id == client.name.client_id && user.is_shared == client.kernel.is_shared) return;
  user.client_id = client.name.client_id;
  user.is_shared = client.kernel.is_shared;
  user.position = server.store.put_row(
      {user.record_id}, KernelMountRow{user.is_shared ? kSharedClientId : user.client_id});
}

/// Whether only the mount of `user` can present `stale_client_id`.
bool has_stale_id(const LockUser& user, uint64_t stale_client_id) {
  return stale_client_id != 0 && stale_client_id != kSharedClientId && !user.is_shared &&
         user.client_id == stale_client_id;
}

LogPosition erase_lock_user(ServerState& server, LockUserIterator entry) {
  const auto node = server.kernel_clients.lock_users.extract(entry);
  const LockUser& user = node.mapped();
  if (user.row.is_fenced) erase_fences(server.kernel_clients, user.row);
  if (user.client_id != 0) server.store.erase_row<KernelMountRow>({user.record_id});
  return server.store.erase_row<KernelClientRow>({user.record_id});
}

LockUser& add_lock_user(ServerState& server, const Client& client) {
  auto& users = server.kernel_clients.lock_users;
  if (const auto entry = users.find(get_identity(client)); entry != users.end()) {
    return entry->second;
  }
  // A host that never returns leaves its row.
  if (users.size() > 2 * server.options.limits.max_clients) {
    erase_lock_user(server, std::ranges::min_element(users, {}, [](const auto& entry) {
                      const LockUser& user = entry.second;
                      return std::tuple{user.row.is_fenced || user.row.owner.empty(),
                                        user.lock_time, user.record_id};
                    }));
  }
  LockUser& user = users[get_identity(client)];
  user.row = {.owner = client.name.owner,
              .uid = client.principal.uid,
              .peer_identity = client.principal.peer_identity,
              .verifier = client.verifier,
              .host = client.name.host,
              .address = client.name.address};
  store_row(server, user);
  set_mount(server, user, client);
  return user;
}

/// Returns whether every group has confirmed the fence.
bool set_fence(ServerState& server, LockUser& user) {
  if (!std::exchange(user.row.is_fenced, true)) {
    store_row(server, user);
    server.raise_barrier(user.position);
    add_fences(server.kernel_clients, user.row);
  }
  return are_fences_confirmed(server.kernel_clients, user.row);
}

/// The rows of each boot of `owner`.
std::vector<LockUserIterator> list_boots(KernelClientRecords& records, const std::string& owner) {
  std::vector<LockUserIterator> boots;
  for (auto entry = records.lock_users.lower_bound({owner, std::nullopt});
       entry != records.lock_users.end() && entry->first.first == owner; ++entry) {
    boots.push_back(entry);
  }
  return boots;
}

/// Those with another verifier than `client`, oldest first.
std::vector<LockUserIterator> list_other_boots(KernelClientRecords& records, const Client& client) {
  std::vector<LockUserIterator> boots = list_boots(records, client.name.owner);
  std::erase_if(boots, [&](LockUserIterator entry) {
    const KernelClientRow& row = entry->second.row;
    // Another principal may only be claiming the owner.
    return !row.verifier || row.verifier == client.verifier ||
           !has_principal(row, client.principal);
  });
  std::ranges::sort(boots, {}, [](LockUserIterator entry) { return entry->second.record_id; });
  return boots;
}

/// The row of the client's boot, if it stands for that client's mount or for an unknown one.
LockUserIterator find_mount(KernelClientRecords& records, const Client& client) {
  const auto entry = records.lock_users.find(get_identity(client));
  if (entry == records.lock_users.end()) return entry;
  const LockUser& user = entry->second;
  const bool is_own =
      user.client_id == client.name.client_id || (user.client_id == 0 && !user.row.is_fenced);
  return is_own ? entry : records.lock_users.end();
}

void expire_lock_user(EventContext& context, const std::shared_ptr<Client>& client) {
  ServerState& server = context.server;
  auto& users = server.kernel_clients.lock_users;
  const std::scoped_lock client_lock{client->mutex};
  const std::scoped_lock lock{server.kernel_clients.mutex};
  // First, because a revocation releases them.
  const bool has_locks = client->may_hold_locks();
  if (client->is_revoked || client->is_fenced) return;
  start_lock_user_expiry(server, client);
  if (has_overdue_retry(*client)) {
    // The row fences a client that misses a grace period, which erases its stored changes.
    add_lock_user(server, *client);
    return;
  }
  const auto entry = find_mount(server.kernel_clients, *client);
  if (entry == users.end() || entry->second.row.is_fenced) return;
  if (has_locks || client->kernel.has_resend_grace) {
    entry->second.lock_time = server.get_lease_time();
  } else if (server.get_lease_time() > entry->second.lock_time + server.options.lease) {
    erase_lock_user(server, entry);
  }
}

/// The names of a client here that has `fence_id` as one of its IDs, without the client ID.
ClientName find_host_name(const KernelClientRecords& records, uint64_t fence_id) {
  for (const uint64_t host_id : list_host_ids(records, fence_id)) {
    if (const auto client = records.hosts.at(host_id).client.lock()) {
      return {
          .owner = client->name.owner, .host = client->name.host, .address = client->name.address};
    }
  }
  return {};
}

/// The row with an empty owner, which no client can have, stands for all unknown lock users.
void expire_unknown_lock_users(EventContext& context) {
  KernelClientRecords& records = context.server.kernel_clients;
  const std::scoped_lock lock{records.mutex};
  if (const auto entry = records.lock_users.find({}); entry != records.lock_users.end()) {
    erase_lock_user(context.server, entry);
  }
}

}  // namespace

void load_lock_users(ServerState& server, bool is_restored) {
  KernelClientRecords& records = server.kernel_clients;
  const std::scoped_lock lock{records.mutex};
  load_fences(server);
  load_former_hosts(server, is_restored);
  for (const auto& [key, row] : load_record_rows<KernelClientRow>(server)) {
    const LockUser user{
        .row = row,
        .record_id = key.id,
        .client_id =
            server.store.find_row<KernelMountRow>(key).value_or(KernelMountRow{}).client_id};
    // Release 0.4.0 stored one row for each principal of an owner.
    if (!records.lock_users.try_emplace({row.owner, row.verifier}, user).second) {
      server.store.erase_row<KernelClientRow>(key);
    }
    if (row.is_fenced) add_fences(records, row);
  }
  const bool is_recorded = server.store.find_row<LockUsersRecordedRow>({}).has_value();
  // Every instance stores its lease period before its first reply.
  if (is_restored || (!is_recorded && server.store.get_lease_seconds() != 0)) {
    LockUser& unknown_users = records.lock_users[{}];
    store_row(server, unknown_users);
    server.raise_barrier(unknown_users.position);
  }
  if (!is_recorded) server.store.put_row({}, LockUsersRecordedRow{});
  if (records.lock_users.contains({})) {
    server.timers.add_timer(server.options.retention_period, expire_unknown_lock_users);
  }
}

void record_lock_user(Compound& compound) {
  if (!compound.get_client().is_linux) return;
  ServerState& server = compound.get_server();
  const std::scoped_lock lock{server.kernel_clients.mutex};
  LockUser& user = add_lock_user(server, compound.get_client());
  if (!user.row.is_fenced) set_mount(server, user, compound.get_client());
  user.lock_time = server.get_lease_time();
  compound.require_durable(user.position);
}

bool is_lock_user(ServerState& server, const std::string& owner, const nfs::Verifier& verifier) {
  const auto& users = server.kernel_clients.lock_users;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  return users.contains({owner, verifier}) || users.contains({owner, std::nullopt});
}

bool may_be_lock_user(ServerState& server, const Client& client) {
  return client.is_linux &&
         (is_lock_user(server, client.name.owner, client.verifier) || is_lock_user(server, {}, {}));
}

bool may_rely_on_locks(ServerState& server, const Client& client) {
  return client.is_linux &&
         (server.kernel_clients.has_peer_groups || may_be_lock_user(server, client));
}

void start_lock_user_expiry(ServerState& server, const std::shared_ptr<Client>& client) {
  server.timers.add_timer(server.get_lease_time() + server.options.lease, client, expire_lock_user);
}

bool prepare_client_boot(ServerState& server, const Client& client) {
  if (!client.is_linux || client.verifier == kPurgeVerifier) return true;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  bool is_confirmed = true;
  for (const LockUserIterator entry : list_other_boots(server.kernel_clients, client)) {
    is_confirmed &= set_fence(server, entry->second);
  }
  return is_confirmed;
}

void record_client_boot(ServerState& server, const Client& client) {
  if (!client.is_linux || client.verifier == kPurgeVerifier) return;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  const auto boots = list_other_boots(server.kernel_clients, client);
  for (size_t index = 0; index + kMaxEarlierBootCount < boots.size(); ++index) {
    erase_lock_user(server, boots[index]);
  }
  auto& users = server.kernel_clients.lock_users;
  if (!users.contains({client.name.owner, std::nullopt})) return;
  // In this order, so that a crash leaves one of the two rows.
  add_lock_user(server, client);
  if (const auto entry = users.find({client.name.owner, std::nullopt}); entry != users.end()) {
    erase_lock_user(server, entry);
  }
}

void record_mount_session(Compound& compound, Client& client) {
  if (!client.is_linux) return;
  const uint64_t stale_client_id = compound.connection->core_state.stale_client_id;
  if (stale_client_id != 0) client.kernel.previous_client_id = stale_client_id;
  ServerState& server = compound.get_server();
  auto& users = server.kernel_clients.lock_users;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  // A mount has one session. An unused one may belong to another mount whose reply is delayed.
  client.kernel.is_shared |= client.sessions.size() > 1;
  const auto entry = users.find(get_identity(client));
  if (entry == users.end()) return;
  LockUser& user = entry->second;
  // Release 0.5.0 stored no client ID.
  if (has_stale_id(user, stale_client_id) || (stale_client_id != 0 && user.client_id == 0) ||
      user.client_id == client.name.client_id) {
    set_mount(server, user, client);
    compound.require_durable(user.position);
  }
}

void record_mount_return(ServerState& server, const Client& client) {
  if (client.kernel.previous_client_id == 0) return;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  if (is_fenced_former_host(server.kernel_clients, client)) {
    set_fence(server, add_lock_user(server, client));
  }
  record_host_return(server, client);
}

void record_unmount(Compound& compound, const Client& client) {
  if (!client.is_linux || !client.is_confirmed) return;
  KernelClientRecords& records = compound.get_server().kernel_clients;
  const std::scoped_lock lock{records.mutex};
  if (const auto entry = find_mount(records, client); entry != records.lock_users.end()) {
    compound.require_durable(erase_lock_user(compound.get_server(), entry));
  }
}

void record_stale_unmount(Compound& compound, uint64_t client_id) {
  KernelClientRecords& records = compound.get_server().kernel_clients;
  const Principal principal = compound.get_principal();
  const std::scoped_lock lock{records.mutex};
  const auto entry = std::ranges::find_if(records.lock_users, [&](const auto& other) {
    return has_stale_id(other.second, client_id) && has_principal(other.second.row, principal);
  });
  if (entry != records.lock_users.end()) {
    compound.require_durable(erase_lock_user(compound.get_server(), entry));
  }
}

bool fence_lock_user(ServerState& server, const Client& client) {
  const std::scoped_lock lock{server.kernel_clients.mutex};
  LockUser& user = add_lock_user(server, client);
  // Unless it has shown that it is another mount.
  if (!user.row.is_fenced || client.kernel.previous_client_id == 0) set_mount(server, user, client);
  return set_fence(server, user);
}

bool prepare_revocation(ServerState& server, const Client& client) {
  if (!client.is_linux) return true;
  const bool loses_lock =
      client.may_hold_locks() || (client.recovery && !client.is_reclaim_complete &&
                                  is_lock_user(server, client.name.owner, client.verifier));
  if (!loses_lock && !has_overdue_retry(client)) return true;
  const std::scoped_lock lock{server.kernel_clients.mutex};
  return set_fence(server, add_lock_user(server, client));
}

bool prepare_absent_revocation(ServerState& server, const std::string& owner,
                               const Principal& principal) {
  const std::scoped_lock lock{server.kernel_clients.mutex};
  if (owner.empty()) return fence_former_hosts(server);
  bool is_confirmed = true;
  for (const LockUserIterator entry : list_boots(server.kernel_clients, owner)) {
    LockUser& user = entry->second;
    // Without a verifier, the fence has to wait for the refused reclaim.
    if (user.row.verifier && has_principal(user.row, principal)) {
      is_confirmed &= set_fence(server, user);
    }
  }
  return is_confirmed;
}

bool is_fenced_for_changes(ServerState& server, const Client& client) {
  if (!server.kernel_clients.has_fences) return false;
  const uint64_t fence_id = get_fence_id(client);
  const uint64_t boot_id = get_boot_id(client);
  const std::scoped_lock lock{server.kernel_clients.mutex};
  return has_fence(server.kernel_clients, fence_id) || has_fence(server.kernel_clients, boot_id);
}

std::vector<FenceReport> list_fences(ServerState& server) {
  const KernelClientRecords& records = server.kernel_clients;
  if (!records.has_fences) return {};
  std::vector<FenceReport> reports;
  const std::scoped_lock registry_lock{server.registry_mutex};
  const std::scoped_lock lock{server.kernel_clients.mutex};
  for (const auto& [identity, user] : records.lock_users) {
    const KernelClientRow& row = user.row;
    if (!row.is_fenced) continue;
    FenceReport& report = reports.emplace_back(
        FenceReport{.fence_id = get_fence_id(row),
                    .client = {.owner = row.owner, .host = row.host, .address = row.address},
                    .is_confirmed = are_fences_confirmed(records, row)});
    const auto owner = server.owners.find(row.owner);
    const Client* client = owner == server.owners.end() ? nullptr : owner->second.confirmed.get();
    if (client != nullptr && client->verifier == row.verifier) report.client = client->name;
  }
  for (const uint64_t fence_id : records.fenced_former_host_ids) {
    reports.push_back({.fence_id = fence_id,
                       .client = {.host = "(client from before the restore)"},
                       .is_confirmed = is_fence_confirmed(records, fence_id)});
  }
  for (const auto& [fence_id, group] : records.imported_fences) {
    reports.push_back(
        {.fence_id = fence_id, .group = group, .client = find_host_name(records, fence_id)});
  }
  return reports;
}

bool clear_fence(ServerState& server, uint64_t fence_id) {
  const std::scoped_lock lock{server.kernel_clients.mutex};
  for (auto& [identity, user] : server.kernel_clients.lock_users) {
    if (!user.row.is_fenced || get_fence_id(user.row) != fence_id) continue;
    user.row.is_fenced = false;
    store_row(server, user);
    erase_fences(server.kernel_clients, user.row);
    return true;
  }
  return clear_former_host_fence(server, fence_id);
}

}  // namespace rangefs

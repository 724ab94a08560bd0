// The private operations of wire/process_types.h.

#include <xxhash.h>

#include "state/access/authorization.h"
#include "state/operations/operations.h"
#include "state/recovery/grace.h"
#include "state/session/leases.h"

namespace rangefs {
namespace {

/// Bounds the arithmetic on a reported age.
constexpr uint64_t kMaxWaitAgeMs = uint64_t{1} << 40;

bool is_same_host_and_principal(const Client& caller, const ClientName& name,
                                const Principal& principal) {
  return name.host == caller.name.host && principal == caller.principal;
}

bool is_connected(Client& client) {
  const std::scoped_lock lock{client.mutex};
  return std::ranges::any_of(client.sessions,
                             [](const auto& session) { return session->backchannel != nullptr; });
}

bool has_files(Client& client) {
  const std::scoped_lock lock{client.mutex};
  return !client.files.empty() || client.recovery;
}

/// The clients that `caller` could prove dead, newest first. Requires the registry mutex.
std::vector<std::shared_ptr<Client>> list_disconnected_clients(ServerState& server,
                                                               const Client& caller) {
  std::vector<std::shared_ptr<Client>> clients;
  auto& index = server.disconnected_clients;
  auto entry = index.upper_bound({caller.name.host, UINT64_MAX});
  while (clients.size() < nfs::ListDisconnectedArgs::kMaxNameCount && entry != index.begin() &&
         (--entry)->first.first == caller.name.host) {
    Client& client = *entry->second;
    if (is_connected(client)) {
      entry = index.erase(entry);
    } else if (client.principal == caller.principal && has_files(client)) {
      clients.push_back(entry->second);
    }
  }
  return clients;
}

/// Whether a lock of the client here may guard its writes to another replica group. The owner of a
/// client that followed a referral has a suffix.
bool may_use_other_groups(ServerState& server, const ClientName& name) {
  const std::shared_lock lock{server.volume_mutex};
  return !server.remote_paths.empty() ||
         !name.owner.ends_with(nfs::find_instance_token(name.owner));
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::SetGroupsArgs& args) {
  if (args.groups.size() > nfs::SetGroupsArgs::kMaxGroupCount) return Status::kInval;
  set_caller_groups(compound, args.gid, args.groups);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SetDeadlineArgs& args) {
  compound.write_deadline = TimePoint{Duration{args.server_time_ns}};
  const TimePoint now = compound.context->now + compound.get_server().options.get_uncounted_time();
  compound.reply(int64_t{now.time_since_epoch().count()});
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RegisterProcessArgs& args) {
  Client& client = compound.get_client();
  client.serves_other_processes = args.serves_other_processes;
  // Others learn the tag, and must not be able to report in this process's name.
  client.process_tag = XXH3_128bits(&args.secret, sizeof args.secret).low64 | 1;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ListDisconnectedArgs& /*args*/) {
  ServerState& server = compound.get_server();
  const Client& caller = compound.get_client();
  std::vector<std::string_view> names;
  const auto add_name = [&](const ClientName& name) {
    const std::string_view token = nfs::find_instance_token(name.owner);
    if (!token.empty() && names.size() < nfs::ListDisconnectedArgs::kMaxNameCount) {
      names.push_back(token.substr(0, nfs::kInstanceNameSize));
    }
  };
  const std::scoped_lock lock{server.registry_mutex};
  for (const auto& client : list_disconnected_clients(server, caller)) add_name(client->name);
  for (const auto& [key, recovery] : server.absent_clients) {
    if (is_same_host_and_principal(caller, recovery->name, key.second)) add_name(recovery->name);
  }
  compound.reply(names);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ReleaseDeadArgs& args) {
  if (args.tokens.size() > nfs::ListDisconnectedArgs::kMaxNameCount) return Status::kInval;
  ServerState& server = compound.get_server();
  const Client& caller = compound.get_client();
  const absl::btree_set<std::string_view> tokens{args.tokens.begin(), args.tokens.end()};
  const auto is_proven_dead = [&](const ClientName& name, const Principal& principal) {
    const std::string_view token = nfs::find_instance_token(name.owner);
    return is_same_host_and_principal(caller, name, principal) && !token.empty() &&
           tokens.contains(token) && !may_use_other_groups(server, name);
  };
  {
    // The connection is closed, so every request has arrived. The revocation follows the client's
    // writes in the log, and is durable before any conflicting grant.
    const std::scoped_lock lock{server.registry_mutex};
    for (const auto& client : list_disconnected_clients(server, caller)) {
      if (is_proven_dead(client->name, client->principal)) {
        revoke_client(*compound.context, client, RevocationReason::kClientRestarted);
      }
    }
  }
  revoke_absent_clients(*compound.context, RevocationReason::kClientRestarted, is_proven_dead);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::FenceDeadArgs& args) {
  if (args.token.size() != 2 * nfs::kInstanceNameSize) return Status::kInval;
  ServerState& server = compound.get_server();
  const Client& caller = compound.get_client();
  const std::string_view suffix =
      args.token.substr(args.token.starts_with(nfs::kAnyInstanceName) ? nfs::kInstanceNameSize : 0);
  const auto has_token = [&](const ClientName& name) {
    return nfs::find_instance_token(name.owner).ends_with(suffix);
  };
  const auto is_proven_dead = [&](const ClientName& name, const Principal& principal) {
    return is_same_host_and_principal(caller, name, principal) && has_token(name);
  };
  if (is_proven_dead(caller.name, caller.principal)) return Status::kInval;
  {
    const std::scoped_lock registry_lock{server.registry_mutex};
    std::vector<std::shared_ptr<Client>> clients;
    for (const auto& [client_id, client] : server.clients) {
      if (!has_token(client->name)) continue;
      // Success would tell the caller that this client of the process can change nothing.
      if (!is_proven_dead(client->name, client->principal)) return Status::kAccess;
      clients.push_back(client);
    }
    // A lock of one client may guard a request of another, so all are fenced before any is revoked.
    bool is_executing = false;
    for (const auto& client : clients) {
      fence_client(server, client);
      const std::scoped_lock client_lock{client->mutex};
      // A parked request checks for a revocation again, under the mutexes of its change.
      size_t parked_count = 0;
      for (const auto& session : client->sessions) parked_count += session->parked_count;
      is_executing =
          is_executing || client->executing_count > (args.releases_state ? parked_count : 0);
    }
    if (is_executing) return Status::kDelay;
    if (!args.releases_state) return Status::kOk;
    for (const auto& client : clients) {
      revoke_client(*compound.context, client, RevocationReason::kClientRestarted);
    }
  }
  revoke_absent_clients(*compound.context, RevocationReason::kClientRestarted, is_proven_dead);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ListBlockersArgs& args) {
  const auto range = LockRange::from_length(args.offset, args.length);
  if (!range) return Status::kInval;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  const Holder* caller = file->find_holder(compound.get_client());
  if (caller == nullptr) return Status::kBadStateid;
  const auto is_conflicting = [&](const HeldLock& lock) {
    return args.is_exclusive || lock.kind == LockKind::kExclusive;
  };
  std::vector<nfs::Blocker> blockers;
  for (const auto& [owner_id, owner] : file->lock_owners) {
    const Client& client = *owner.holder->client;
    if (owner.holder == caller || client.process_tag == 0 ||
        std::ranges::none_of(file->locks.list_locks(owner_id, *range), is_conflicting)) {
      continue;
    }
    blockers.push_back(
        {client.process_tag, client.serves_other_processes ? std::string_view{owner.name} : ""});
    if (blockers.size() == nfs::ListBlockersArgs::kMaxBlockerCount) break;
  }
  compound.reply(blockers);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ReportWaitsArgs& args) {
  const uint64_t own_tag = compound.get_client().process_tag;
  if (own_tag == 0) return Status::kInval;
  WaitReport report{.wait_set_id = args.wait_set_id};
  for (const auto& blockers : args.blockers) {
    auto& keys = report.blockers.emplace_back();
    for (const auto& [tag, process_id] : blockers) {
      keys.emplace_back(tag == 0 ? own_tag : tag, process_id);
    }
  }
  ServerState& server = compound.get_server();
  const LeaseTime now = server.get_lease_time();
  const std::chrono::milliseconds age{std::min(args.wait_age_ms, kMaxWaitAgeMs)};
  const std::scoped_lock lock{server.wait_graph_mutex};
  const auto index =
      server.wait_graph.add_report({own_tag, args.process_id}, std::move(report), now - age, now);
  compound.reply(std::optional<uint32_t>{index});
  return Status::kOk;
}

}  // namespace rangefs

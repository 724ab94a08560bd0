#include "state/access/former_user.h"

#include "wire/process_names.h"
#include "wire/session_types.h"

namespace rangefs {
namespace {

using nfs::Op;

// The functions below require the registry mutex.

bool is_own_client_id(const ServerState& server, const Principal& principal, nfs::ClientId id) {
  const auto entry = server.clients.find(id);
  return entry == server.clients.end() || entry->second->principal == principal;
}

bool is_own_session(const ServerState& server, const Principal& principal,
                    const nfs::SessionId& id) {
  const auto entry = server.sessions.find(id);
  return entry == server.sessions.end() || entry->second->client->principal == principal;
}

/// Unlike an ID, an owner is the caller's choice, so it must be that of an existing local client.
bool is_own_owner(const ServerState& server, const Principal& principal, std::string_view owner,
                  const Connection& connection) {
  if (!nfs::has_owner_secret(owner)) return false;
  const auto is_local = [&](const ClientName& name) {
    return get_peer_host(name.address) == get_peer_host(connection.peer_address);
  };
  if (const auto absent = server.absent_clients.find({std::string{owner}, principal});
      absent != server.absent_clients.end()) {
    return is_local(absent->second->name);
  }
  const auto record = server.owners.find(owner);
  if (record == server.owners.end()) return false;
  const Client* client = record->second.confirmed.get();
  return client != nullptr && client->principal == principal && is_local(client->name);
}

}  // namespace

bool is_claim_of_former_user(const Compound& compound, XdrReader reader) {
  nfs::CompoundHeader header;
  Op op = Op::kIllegal;
  if (!reader(header, op) || header.operation_count == 0) return false;
  ServerState& server = compound.get_server();
  const Principal principal = compound.get_principal();
  const std::scoped_lock lock{server.registry_mutex};
  switch (op) {
    case Op::kResumeSession:  // Its arguments begin with those of EXCHANGE_ID.
    case Op::kExchangeId: {
      nfs::ExchangeIdArgs args;
      return reader(args) && is_own_owner(server, principal, args.owner, *compound.connection);
    }
    // The arguments of these begin with the ID.
    case Op::kCreateSession:
    case Op::kDestroyClientid: {
      nfs::ClientId id = 0;
      return reader(id) && is_own_client_id(server, principal, id);
    }
    case Op::kSequence:
    case Op::kBindConnToSession:
    case Op::kDestroySession: {
      nfs::SessionId id{};
      return reader(id) && is_own_session(server, principal, id);
    }
    default:
      return false;
  }
}

Status check_principal_claim(const Compound& compound) {
  const auto& local_user = compound.connection->access.local_user;
  const bool is_former_user = local_user && local_user->uid != compound.principal_uid;
  return is_former_user && compound.operation_index > 0 ? Status::kPerm : Status::kOk;
}

}  // namespace rangefs

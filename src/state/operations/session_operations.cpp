// The operations that create, bind and destroy client IDs and sessions.

#include "state/access/former_user.h"
#include "state/arbitration/access_review.h"
#include "state/linux_compat/host_drains.h"
#include "state/linux_compat/lock_users.h"
#include "state/operations/operations.h"
#include "state/recovery/call_records.h"
#include "state/recovery/grace.h"
#include "state/session/callbacks.h"
#include "state/session/client_eviction.h"
#include "state/session/leases.h"
#include "state/session/sessions.h"

namespace rangefs {
namespace {

/// Below these sizes a channel cannot carry a SEQUENCE.
constexpr uint32_t kMinRequestSize = 88;
constexpr uint32_t kMinResponseSize = 80;

/// The client is not registered yet.
std::shared_ptr<Client> make_client(Compound& compound, const nfs::ExchangeIdArgs& args) {
  const ServerState& server = compound.get_server();
  auto client = std::make_shared<Client>();
  client->name = {.owner = std::string{args.owner},
                  .host = std::string{compound.machine_name},
                  .address = compound.connection->peer_address};
  client->name.client_id = server.generate_random<nfs::ClientId>();
  client->verifier = args.verifier;
  client->principal = compound.get_principal();
  constexpr size_t kMaxImplementationSize = 32;
  if (args.implementation) {
    client->implementation = args.implementation->name.substr(0, kMaxImplementationSize);
  }
  client->is_rangefs_library = client->implementation.starts_with(nfs::kImplementationName);
  client->is_linux = args.owner.starts_with("Linux NFS") ||
                     (args.implementation && args.implementation->domain == "kernel.org");
  // A random start keeps the stateids of an earlier client ID from naming this one's state.
  client->next_stateid_serial = server.generate_random<uint64_t>() >> 17;
  return client;
}

// The functions below require the registry mutex.

std::shared_ptr<Client> find_client(const Compound& compound, nfs::ClientId client_id) {
  const auto& clients = compound.get_server().clients;
  const auto iterator = clients.find(client_id);
  if (iterator == clients.end()) return nullptr;
  const std::shared_ptr<Client>& client = iterator->second;
  const std::scoped_lock lock{client->mutex};
  const bool is_usable = !client->is_revoked && !client->is_fenced &&
                         client->principal.peer_identity == compound.connection->peer_identity;
  return is_usable ? client : nullptr;
}

bool has_state(Client& client) {
  const std::scoped_lock lock{client.mutex};
  return !client.sessions.empty() || !client.files.empty();
}

bool is_fenced(Client& client) {
  const std::scoped_lock lock{client.mutex};
  return client.is_fenced;
}

void register_client(Compound& compound, const std::shared_ptr<Client>& client,
                     const std::string& host_key) {
  ServerState& server = compound.get_server();
  while (client->name.client_id == 0 ||
         !server.clients.emplace(client->name.client_id, client).second) {
    client->name.client_id = server.generate_random<nfs::ClientId>();
  }
  client->serial = ++server.last_client_serial;
  std::shared_ptr<HostUsage>& host_usage = server.host_usages[host_key];
  if (!host_usage) {
    host_usage = std::make_shared<HostUsage>();
    host_usage->key = host_key;
  }
  ++host_usage->client_count;
  client->host_usage = host_usage;
  renew_lease(server, *client);
  start_lease_timer(server, client, client->lease_expiry);
  const std::scoped_lock lock{compound.connection->core_state.mutex};
  if (!compound.connection->core_state.is_disconnected) {
    set_latest_client(*compound.connection, client);
  }
}

/// Without a certificate, anybody can claim a client's owner and user. A new `verifier` counts as
/// that client's restart only from its address, and only if it is no lock user. Otherwise the
/// caller must wait until the client's lease or grace period has expired.
bool must_await_expiry(Compound& compound, const std::string& owner,
                       const nfs::Verifier& verifier) {
  ServerState& server = compound.get_server();
  const Principal principal = compound.get_principal();
  const auto is_protected = [&](const ClientName& name, std::optional<nfs::Verifier> expected) {
    return expected && *expected != verifier &&
           (get_peer_host(name.address) != get_peer_host(compound.connection->peer_address) ||
            is_lock_user(server, owner, *expected));
  };
  if (const auto absent = server.absent_clients.find({owner, principal});
      absent != server.absent_clients.end() &&
      is_protected(absent->second->name, absent->second->verifier)) {
    return true;
  }
  const auto holds_lease = [&](const std::shared_ptr<Client>& client) {
    return client && client->principal == principal &&
           is_protected(client->name, client->get_identifying_verifier()) &&
           !revoke_if_expired(*compound.context, client) && has_state(*client);
  };
  const auto record = server.owners.find(owner);
  return record != server.owners.end() &&
         (holds_lease(record->second.confirmed) || holds_lease(record->second.fenced));
}

/// Fails if a client with `owner` has yet to return after the server's restart. With its `uid`, the
/// caller may be that client with a new certificate, and Linux never retries NFS4ERR_CLID_INUSE.
Status check_owner_reservation(const ServerState& server, std::string_view owner, uint32_t uid) {
  const auto& absent = server.absent_clients;
  if (absent.empty()) return Status::kOk;
  Status status = Status::kOk;
  const size_t bucket = absent.bucket({std::string{owner}, Principal{}});
  for (auto entry = absent.begin(bucket); entry != absent.end(bucket); ++entry) {
    const auto& [absent_owner, principal] = (*entry).first;
    if (absent_owner != owner) continue;
    if (principal.uid == uid) return Status::kDelay;
    status = Status::kClidInUse;
  }
  return status;
}

/// A limit on connections refuses only the clients that the server does not know.
bool admit_owner(Compound& compound, const std::string& owner) {
  const ServerState& server = compound.get_server();
  const Principal principal = compound.get_principal();
  const auto record = server.owners.find(owner);
  if (!server.absent_clients.contains({owner, principal}) &&
      (record == server.owners.end() || !record->second.confirmed ||
       record->second.confirmed->principal != principal)) {
    return compound.connection->admit_new_client(server.absent_clients.size());
  }
  compound.connection->is_over_limit = false;
  return true;
}

/// The cases of RFC 8881 section 18.35.4. Registers `new_client` if the call needs one.
NfsResult<std::shared_ptr<Client>> select_client(Compound& compound,
                                                 const nfs::ExchangeIdArgs& args,
                                                 const std::shared_ptr<Client>& new_client,
                                                 const std::string& host_key) {
  ServerState& server = compound.get_server();
  const auto iterator = server.owners.find(args.owner);
  std::shared_ptr<Client> confirmed =
      iterator == server.owners.end() ? nullptr : iterator->second.confirmed;
  if (confirmed && confirmed->is_revoked) confirmed = nullptr;
  const bool is_same_principal = confirmed && confirmed->principal == compound.get_principal();

  if ((args.flags & nfs::kExchangeUpdateConfirmed) != 0) {
    if (!confirmed || is_fenced(*confirmed)) return Failure{Status::kNoEnt};
    if (!is_same_principal) return Failure{Status::kPerm};
    if (confirmed->verifier != args.verifier) return Failure{Status::kNotSame};
    return confirmed;
  }
  if (must_await_expiry(compound, new_client->name.owner, args.verifier)) {
    return Failure{Status::kDelay};
  }
  if (is_same_principal) {
    if (confirmed->verifier == args.verifier && !is_fenced(*confirmed)) return confirmed;
  } else if (confirmed && !revoke_if_expired(*compound.context, confirmed)) {
    if (has_state(*confirmed)) return Failure{Status::kClidInUse};
    revoke_client(*compound.context, confirmed, RevocationReason::kClientRestarted);
  }
  const Client* fenced = iterator == server.owners.end() ? nullptr : iterator->second.fenced.get();
  if (fenced != nullptr && !fenced->is_revoked && fenced->principal != compound.get_principal()) {
    return Failure{Status::kClidInUse};
  }
  // The limit never keeps a client from reclaiming.
  if (!server.absent_clients.contains({std::string{args.owner}, compound.get_principal()})) {
    const Status status = check_owner_reservation(server, args.owner, compound.principal_uid);
    if (!is_same_principal && status != Status::kOk) return Failure{status};
    if (!reserve_client_entry(*compound.context, host_key)) {
      return Failure{Status::kDelay};
    }
  }
  OwnerRecord& record = server.owners[new_client->name.owner];
  if (record.unconfirmed) {
    revoke_client(*compound.context, record.unconfirmed, RevocationReason::kClientRestarted);
  }
  register_client(compound, new_client, host_key);
  record.unconfirmed = new_client;
  return new_client;
}

void confirm_client(EventContext& context, const std::shared_ptr<Client>& client) {
  OwnerRecord& record = context.server.owners.at(client->name.owner);
  // A successor cannot get state while its predecessor exists, so only the oldest one matters.
  if (!record.fenced || record.fenced->is_revoked) record.fenced = std::move(record.confirmed);
  if (record.confirmed) revoke_client(context, record.confirmed, RevocationReason::kAdministrator);
  if (record.fenced && record.fenced->verifier != client->verifier) {
    revoke_client(context, record.fenced, RevocationReason::kClientRestarted);
  }
  record.confirmed = std::move(record.unconfirmed);
  client->is_confirmed = true;
  context.server.statistics.add(&ServerStatistics::clients);
  record_client_boot(context.server, *client);
  adopt_recovery(context.server, client);
}

NfsResult<nfs::ChannelAttributes> negotiate_channel(const nfs::ChannelAttributes& requested,
                                                    uint32_t max_slot_count) {
  if (requested.max_request_size < kMinRequestSize ||
      requested.max_response_size < kMinResponseSize) {
    return Failure{Status::kTooSmall};
  }
  return nfs::ChannelAttributes{
      .max_request_size = std::min(requested.max_request_size, kMaxRecordSize),
      .max_response_size = std::min(requested.max_response_size, kMaxRecordSize),
      .max_cached_response_size =
          std::min(requested.max_cached_response_size, kMaxCachedResponseSize),
      .max_operations = std::min(requested.max_operations, kMaxOperationCount),
      .max_requests = std::min(requested.max_requests, max_slot_count)};
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::ExchangeIdArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_principal_claim(compound));
  if (args.owner.size() > nfs::kMaxOwnerSize) return Status::kBadXdr;
  if (args.protection == nfs::StateProtection::kSsv) return Status::kEncrAlgUnsupp;
  const uint32_t valid_flags = nfs::kExchangeValidRequestFlags |
                               (compound.minor_version == 2 ? nfs::kExchangeSupportsFencing : 0);
  if (args.owner.empty() || (args.flags & ~valid_flags) != 0 ||
      args.protection != nfs::StateProtection::kNone) {
    return Status::kInval;
  }
  ServerState& server = compound.get_server();
  const std::shared_ptr<Client> new_client = make_client(compound, args);
  const std::string host_key = make_host_key(*compound.connection);
  const std::scoped_lock lock{server.registry_mutex};
  if (!admit_owner(compound, new_client->name.owner)) return Status::kDelay;
  RANGEFS_ASSIGN_OR_RETURN(client, select_client(compound, args, new_client, host_key));
  compound.reply(nfs::ExchangeIdResult{
      .client_id = client->name.client_id,
      .sequence_id = client->create_sequence_id + 1,
      .flags = nfs::kExchangeUseNonPnfs | nfs::kExchangeSupportsReferrals |
               (client->is_confirmed ? nfs::kExchangeConfirmed : 0),
      .server_major_id = view_bytes(server.store_id),
      .server_scope = view_bytes(server.store_id),
      .implementation = nfs::ImplementationId{.name = nfs::kImplementationName}});
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::CreateSessionArgs& args) {
  RANGEFS_RETURN_IF_ERROR(check_principal_claim(compound));
  ServerState& server = compound.get_server();
  const auto session = std::make_shared<Session>(Session{
      .id = server.generate_random<nfs::SessionId>(), .minor_version = compound.minor_version});
  set_callback_target(*session, args.callback_program, args.callback_security);
  std::unique_lock registry_lock{server.registry_mutex};
  const auto client = find_client(compound, args.client_id);
  if (!client) {
    compound.connection->core_state.stale_client_id = args.client_id;
    return Status::kStaleClientid;
  }
  if (!client->is_confirmed && client->principal != compound.get_principal()) {
    return Status::kClidInUse;
  }
  if (args.sequence_id == client->create_sequence_id && client->cached_create_result) {
    compound.reply(*client->cached_create_result);
    return Status::kOk;
  }
  if (args.sequence_id != client->create_sequence_id + 1) return Status::kSeqMisordered;
  if ((args.flags & ~nfs::kSessionValidFlags) != 0) return Status::kInval;
  RANGEFS_ASSIGN_OR_RETURN(fore_channel, negotiate_channel(args.fore_channel, kMaxSlotCount));
  RANGEFS_ASSIGN_OR_RETURN(back_channel,
                           negotiate_channel(args.back_channel, kMaxCallbackSlotCount));
  if (fore_channel.max_requests == 0 || fore_channel.max_operations == 0) return Status::kInval;
  if (!client->is_confirmed) {
    // The client that this one replaces may have got a lock since the EXCHANGE_ID.
    if (must_await_expiry(compound, client->name.owner, client->verifier)) return Status::kDelay;
    if (!prepare_client_boot(server, *client)) return Status::kDelay;
    confirm_client(*compound.context, client);
  }

  const std::scoped_lock client_lock{client->mutex};
  if (client->is_revoked) return Status::kStaleClientid;
  if (client->sessions.size() >= server.options.limits.max_sessions_per_client) {
    // Each lost CREATE_SESSION reply leaves a session without a reply cache, whose ID the client
    // does not know and so cannot destroy.
    const auto unused = std::ranges::find_if(
        client->sessions, [](const auto& session) { return session->slots.empty(); });
    if (unused == client->sessions.end()) return Status::kNoSpc;
    destroy_session(server, std::shared_ptr{*unused});
  }
  session->client = client;
  session->fore_channel = fore_channel;
  session->back_channel = back_channel;
  server.sessions.emplace(session->id, session);
  client->sessions.push_back(session);
  record_host_session(server, client);
  record_mount_session(compound, *client);
  const uint32_t flags = args.flags & nfs::kSessionBindBackchannel;
  const nfs::CreateSessionResult result{session->id, args.sequence_id, flags, fore_channel,
                                        back_channel};
  client->create_sequence_id = args.sequence_id;
  client->cached_create_result = result;
  registry_lock.unlock();

  server.statistics.add(&ServerStatistics::sessions);
  renew_lease(server, *client);
  if (flags != 0) bind_backchannel(compound, session);
  compound.reply(result);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::DestroySessionArgs& args) {
  ServerState& server = compound.get_server();
  const auto session = find_session(server, args.session_id, *compound.connection);
  if (!session) return Status::kBadSession;
  if (session == compound.session && compound.operation_index + 1 != compound.operation_count) {
    return Status::kNotOnlyOp;
  }
  const std::scoped_lock lock{server.registry_mutex, session->client->mutex};
  destroy_session(server, session);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::DestroyClientidArgs& args) {
  const std::scoped_lock lock{compound.get_server().registry_mutex};
  const auto client = find_client(compound, args.client_id);
  if (!client) {
    record_stale_unmount(compound, args.client_id);
    return Status::kStaleClientid;
  }
  if (has_state(*client)) return Status::kClientidBusy;
  erase_call_records(compound.get_server(), *client);
  record_unmount(compound, *client);
  erase_host(compound.get_server(), *client);
  revoke_client(*compound.context, client, RevocationReason::kClientRestarted);
  // If a crash kept the client's record, its closed files would wait for it through the whole grace
  // period.
  const std::scoped_lock client_lock{client->mutex};
  if (client->record_id != 0) compound.require_durable(compound.get_store().get_last_position());
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::BindConnToSessionArgs& args) {
  using nfs::ChannelDirection;
  const auto session = find_session(compound.get_server(), args.session_id, *compound.connection);
  if (!session) return Status::kBadSession;
  adopt_connection_access(compound.get_server(), session->client, *compound.connection);
  const std::scoped_lock lock{session->client->mutex};
  if (session->is_destroyed || session->client->is_revoked || session->client->is_fenced) {
    return Status::kBadSession;
  }
  const ChannelDirection direction =
      args.direction == ChannelDirection::kBackOrBoth ? ChannelDirection::kBoth : args.direction;
  if (direction < ChannelDirection::kFore || direction > ChannelDirection::kBoth) {
    return Status::kInval;
  }
  record_host_session(compound.get_server(), session->client);
  if (direction != ChannelDirection::kFore) bind_backchannel(compound, session);
  compound.reply(nfs::BindConnToSessionResult{.session_id = session->id, .direction = direction});
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::BackchannelCtlArgs& args) {
  const std::scoped_lock lock{compound.get_client().mutex};
  set_callback_target(*compound.session, args.callback_program, args.callback_security);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::ReclaimCompleteArgs& args) {
  // The per-file-system form only follows a migration (RFC 8881 section 18.51.3).
  if (args.is_one_file_system) {
    return compound.current.file_id == 0 ? Status::kNoFileHandle : Status::kOk;
  }
  return complete_reclaim(compound);
}

Status execute_operation(Compound& compound, const nfs::ExtensionsArgs& args) {
  if (!nfs::has_extensions(args.features)) {
    compound.get_server().observer.record_outdated_client(compound.get_client().name);
    return Status::kNotSupp;
  }
  nfs::Features features = args.features & nfs::kAllFeatures;
  if (const std::shared_lock lock{compound.get_server().volume_mutex};
      compound.get_server().remote_volumes.empty()) {
    features &= ~nfs::kFeatureReferralList;
  }
  compound.get_client().features = features;
  const StateLimits& limits = compound.get_server().options.limits;
  compound.reply(nfs::ExtensionsResult{
      features, std::min(limits.max_locks_per_client, limits.max_stateids_per_client)});
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::TagCallArgs& args) {
  tag_call(compound, args.serial);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::FindCallArgs& args) {
  {
    const std::scoped_lock lock{compound.get_client().mutex};
    record_reclaim_progress(compound.get_server(), compound.get_client());
  }
  return reply_call_record(compound, args);
}

}  // namespace rangefs

// RESUME_SESSION (docs/protocol.md).

#include "state/operations/operations.h"

namespace rangefs {
namespace {

template <typename Result>
Result read_result(const Compound& compound, size_t offset) {
  return XdrReader{compound.reply.get_bytes().substr(offset)}.read_value<Result>();
}

/// A delayed request with an earlier verifier must not count as the client's restart. Separate
/// calls are safe from that, because only a live client sends the second. After EXCHANGE_ID the
/// result is final: another one would end the client ID that CREATE_SESSION then confirms.
bool has_other_verifier(ServerState& server, const nfs::ExchangeIdArgs& args) {
  const std::scoped_lock lock{server.registry_mutex};
  const auto record = server.owners.find(args.owner);
  const auto differs = [&](const std::shared_ptr<Client>& client) {
    return client && !client->is_revoked && client->verifier != args.verifier;
  };
  return record != server.owners.end() &&
         (differs(record->second.confirmed) || differs(record->second.fenced));
}

/// A delayed request may have taken the sequence ID of the client's own CREATE_SESSION. That must
/// fail, and not return this session, whose first slot has a cached reply.
void erase_cached_session(ServerState& server, nfs::ClientId client_id, uint32_t sequence_id) {
  const std::scoped_lock lock{server.registry_mutex};
  const auto client = server.clients.find(client_id);
  if (client != server.clients.end() && client->second->create_sequence_id == sequence_id) {
    client->second->cached_create_result.reset();
  }
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::ResumeSessionArgs& args) {
  // As with the separate calls, a server that may lack its lease or its rules gives no session.
  if (!compound.get_server().may_reply()) return Status::kDelay;
  XdrWriter& reply = compound.reply;
  const size_t exchange_offset = reply.get_size();
  RANGEFS_RETURN_IF_ERROR(execute_operation(compound, args.exchange));
  const auto client = read_result<nfs::ExchangeIdResult>(compound, exchange_offset);
  if (has_other_verifier(compound.get_server(), args.exchange)) return Status::kNotSame;

  nfs::CreateSessionArgs create = args.create;
  create.client_id = client.client_id;
  create.sequence_id = client.sequence_id;
  const size_t create_offset = reply.get_size();
  RANGEFS_RETURN_IF_ERROR(execute_operation(compound, create));
  const auto session = read_result<nfs::CreateSessionResult>(compound, create_offset);
  erase_cached_session(compound.get_server(), create.client_id, create.sequence_id);

  // The result of SEQUENCE comes first, where its status flags are set when the compound ends.
  const std::string setup_results{reply.get_bytes().substr(exchange_offset)};
  reply.truncate(exchange_offset);
  RANGEFS_RETURN_IF_ERROR(execute_operation(
      compound, nfs::SequenceArgs{.session_id = session.session_id, .sequence_id = 1}));
  reply.append_bytes(setup_results);
  return Status::kOk;
}

}  // namespace rangefs

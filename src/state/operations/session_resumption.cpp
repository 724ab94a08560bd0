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

}  // namespace

Status execute_operation(Compound& compound, const nfs::ResumeSessionArgs& args) {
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

  // The result of SEQUENCE comes first, where its status flags are set when the compound ends.
  const std::string setup_results{reply.get_bytes().substr(exchange_offset)};
  reply.truncate(exchange_offset);
  RANGEFS_RETURN_IF_ERROR(execute_operation(
      compound, nfs::SequenceArgs{.session_id = session.session_id, .sequence_id = 1}));
  reply.append_bytes(setup_results);
  return Status::kOk;
}

}  // namespace rangefs

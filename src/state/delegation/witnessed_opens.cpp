#include "state/delegation/witnessed_opens.h"

#include "state/model/host_witness.h"
#include "state/session/callbacks.h"
#include "state/session/witness_records.h"
#include "wire/process_names.h"

namespace rangefs {
namespace {

/// Whether a restart would restore the file's permissions, which authorize a reclaim that precedes
/// the witness's report, and no earlier entry that could pass for the visitor's.
bool is_file_durable(const FileState& file, LogPosition durable_position) {
  return file.attribute_position <= durable_position && file.release_position <= durable_position;
}

/// Whether a restart would keep the whole file in grace for `holder`, and expect its report. The
/// record of a client whose lease has expired may be erased.
bool may_be_witness(const ServerState& server, const Holder& holder, LogPosition durable_position) {
  const BoundsState& state = holder.bounds_state;
  if (!state.bounds.is_unbounded() || state.position > durable_position) return false;
  Client& client = *holder.client;
  const std::scoped_lock lock{client.mutex};
  return client.witness_position && *client.witness_position <= durable_position &&
         holder.record_position <= durable_position && !client.is_revoked && !client.is_fenced &&
         server.get_lease_time() < client.lease_expiry.load();
}

bool may_be_visitor(Compound& compound) {
  Client& client = compound.get_client();
  if (!client.has_extensions() || !compound.has_full_access) return false;
  const std::scoped_lock lock{client.mutex};
  return !client.recovery &&
         record_visitor(compound.get_server(), compound.session->client, compound.caller);
}

/// A proxy can connect a Unix socket to another machine, but its process is not the client's.
bool is_on_server_host(const Compound& compound) {
  const uint32_t peer_id = compound.connection->peer_process_id;
  return peer_id != 0 &&
         peer_id == nfs::parse_client_owner(compound.get_client().name.owner).process_id;
}

bool try_use_host_witness(Compound& compound, const nfs::WitnessedEntry& entry,
                          LogPosition durable_position) {
  ServerState& server = compound.get_server();
  if (server.options.host_witness == nullptr || !is_on_server_host(compound)) return false;
  const EpochId id = server.store.record_epoch_id().first;
  return server.options.host_witness->try_add_entry({{id.epoch, id.random_value}, entry},
                                                    durable_position);
}

}  // namespace

bool try_find_witness(Compound& compound, FileState& file, const Holder& visitor) {
  const ServerState& server = compound.get_server();
  if (compound.pending_entry || file.delegations.get_count() != 1 || file.grace_count > 0) {
    return false;
  }
  const Delegation& delegation = *file.delegations.list_delegations().front();
  const LogPosition durable_position = server.store.get_durable_position();
  if (!is_file_durable(file, durable_position) ||
      !may_be_witness(server, *delegation.holder, durable_position) || !may_be_visitor(compound)) {
    return false;
  }
  const nfs::WitnessedEntry entry{visitor.client->record_id, file.id, visitor.recorded_access,
                                  visitor.record_position};
  if (try_use_host_witness(compound, entry, durable_position)) {
    compound.add_statistic(&ServerStatistics::witnessed_entries);
    return true;
  }
  compound.pending_entry = std::make_shared<PendingEntry>(
      entry, delegation.holder->client, delegation.kind == DelegationKind::kWrite);
  file.unsent_entry = compound.pending_entry;
  return true;
}

std::shared_ptr<PendingEntry> take_unsent_entry(FileState& file, const Delegation& delegation) {
  auto pending = std::exchange(file.unsent_entry, {}).lock();
  const bool is_due = pending && pending->witness.lock().get() == delegation.client;
  return is_due && pending->claim_transmission() ? pending : nullptr;
}

bool defer_until_witnessed(Compound& compound, std::function<void(EventContext&)> action) {
  ServerState& server = compound.get_server();
  const auto pending = std::exchange(compound.pending_entry, nullptr);
  const LogPosition position = pending->entry.position;
  if (position <= std::max(compound.required_position, server.store.get_durable_position())) {
    return false;
  }
  const std::shared_ptr<Connection> connection = compound.connection;
  if (!pending->defer_until_settled(std::move(action))) return false;
  const auto witness = pending->witness.lock();
  if (witness && pending->may_send_alone && pending->claim_transmission()) {
    auto callback = std::make_shared<Callback>();
    callback->op = nfs::CallbackOp::kWitness;
    callback->file_id = pending->entry.file_id;
    callback->pending_entry = pending;
    send_callback(server, *witness, std::move(callback));
  }
  auto settle_entry =
      server.make_store_callback([pending](EventContext& later) { pending->settle_entry(later); });
  server.store.call_when_durable(
      position, [pending, connection, settle_entry = std::move(settle_entry)]() mutable {
        if (!pending->is_settled()) connection->run_task(std::move(settle_entry));
      });
  return true;
}

}  // namespace rangefs

#include "state/nfs_server.h"

#include "state/arbitration/access_review.h"
#include "state/arbitration/conflicts.h"
#include "state/arbitration/holders.h"
#include "state/delegation/recalls.h"
#include "state/linux_compat/lock_users.h"
#include "state/model/audit_line.h"
#include "state/model/file_waits.h"
#include "state/mutation/audit_records.h"
#include "state/operations/compound_runner.h"
#include "state/recovery/bounds_updates.h"
#include "state/recovery/call_records.h"
#include "state/recovery/grace.h"
#include "state/recovery/inherited_directory_leases.h"
#include "state/recovery/restore_marks.h"
#include "state/session/callbacks.h"
#include "state/session/leases.h"

namespace rangefs {
namespace {

void run_deferred_work(EventContext& context) {
  // A chain of compounds that each wake the next would otherwise nest without bound.
  if (std::exchange(context.is_running_deferred_work, true)) return;
  while (!context.revoked_clients.empty() || !context.woken_compounds.empty()) {
    for (const RevokedClient& revoked : std::exchange(context.revoked_clients, {})) {
      release_revoked_client(context, revoked);
    }
    for (const auto& compound : std::exchange(context.woken_compounds, {})) {
      run_compound(context, compound);
    }
  }
  context.is_running_deferred_work = false;
}

/// A timer can wake thousands of requests, and lease time would stand still while they run.
void pass_compounds_to_connections(EventContext& context) {
  for (auto& compound : std::exchange(context.woken_compounds, {})) {
    const std::shared_ptr<Connection> connection = compound->connection;
    connection->run_task(context.server.make_store_callback(
        [compound = std::move(compound), now = context.now](EventContext& later) {
          later.now = now;
          run_compound(later, compound);
        }));
  }
}

}  // namespace

NfsServer::NfsServer(Store& store, NfsServerOptions options, TimePoint now)
    : state_(std::make_unique<ServerState>(
          store, std::move(options),
          EventHandlers{run_deferred_work, check_file, prepare_revocation}, now)) {
  recover_audit_records(*state_);
  start_grace(*state_);
  start_call_record_expiry(*state_);
}

bool NfsServer::set_restore_mark(FileId file_id, bool is_marked, std::string_view client_name) {
  return rangefs::set_restore_mark(*state_, file_id, is_marked, client_name);
}

std::vector<FileId> NfsServer::list_restore_marks() { return rangefs::list_restore_marks(*state_); }

bool NfsServer::revoke_orphan_holders(TimePoint now) {
  EventContext context{*state_, now};
  const bool frees_orphan = rangefs::revoke_orphan_holders(context);
  context.run_deferred_work();
  return frees_orphan;
}

NfsServer::~NfsServer() {
  {
    const std::unique_lock lock{state_->lifetime->mutex};
    state_->lifetime->server = nullptr;
  }
  // Breaks the reference cycles between clients, sessions and connections.
  for (const auto& [id, session] : state_->sessions) {
    session->backchannel = nullptr;
    session->is_destroyed = true;
    session->client->sessions.clear();
  }
}

void NfsServer::handle_record(const std::shared_ptr<Connection>& connection,
                              std::string_view record, TimePoint now) {
  EventContext context{*state_, now};
  XdrReader reader{record};
  MessagePrefix prefix;
  if (!reader(prefix) || prefix.type > MessageType::kReply) return connection->close_connection();
  if (prefix.type == MessageType::kCall) {
    handle_call(context, connection, prefix.xid, reader, record.size());
  } else {
    handle_callback_reply(context, *connection, prefix.xid, reader);
  }
  context.run_deferred_work();
}

void NfsServer::handle_disconnect(const std::shared_ptr<Connection>& connection) {
  unbind_connection(*state_, *connection);
}

void NfsServer::record_delayed_request(Connection& connection) {
  std::unique_lock connection_lock{connection.core_state.mutex};
  const std::shared_ptr<Client> client = connection.core_state.latest_client.lock();
  connection_lock.unlock();
  if (!client) return;
  const std::scoped_lock lock{client->mutex};
  if (!client->is_fenced) extend_lease(*state_, *client);
}

void NfsServer::record_handshake_backlog() { state_->has_handshake_backlog = true; }

void NfsServer::record_refused_connection(std::string_view peer_address) {
  rangefs::record_refused_connection(*state_, peer_address);
}

void NfsServer::advance_time(TimePoint now) {
  const Duration gap = std::max(now - state_->pauses.get_tick_time(), Duration{});
  // A client that the server refuses to answer is not silent.
  const Duration step = state_->may_reply() ? std::min(gap, kMaxTickGap) : Duration{};
  if (std::exchange(state_->has_handshake_backlog, false)) {
    state_->handshake_delay = state_->handshake_delay.load() + step;
  }
  state_->lease_time = state_->get_lease_time() + step;
  state_->pauses.record_tick(now, step);
  state_->upgrade_count = 0;
  EventContext context{*state_, now};
  for (const auto& action : state_->timers.take_due_actions(state_->get_lease_time())) {
    action(context);
    pass_compounds_to_connections(context);
    context.run_deferred_work();
  }
}

void NfsServer::set_remote_volumes(std::vector<RemoteVolume> volumes,
                                   const std::vector<std::vector<std::string>>& local_paths,
                                   std::vector<std::vector<std::string>> lost_paths) {
  const std::unique_lock lock{state_->volume_mutex};
  state_->remote_volumes.clear();
  state_->referral_ancestor_ids.clear();
  const auto add_ancestors = [this](const std::vector<std::string>& path) {
    FileId directory_id = kRootFileId;
    for (const std::string& name : path) {
      state_->referral_ancestor_ids.insert(directory_id);
      directory_id = state_->store.lookup_name(directory_id, name).value_or(0);
    }
  };
  for (const auto& path : local_paths) add_ancestors(path);
  state_->remote_paths = std::move(lost_paths);
  for (RemoteVolume& volume : volumes) {
    state_->remote_paths.push_back(volume.path);
    state_->remote_volumes[volume.volume_id] = std::move(volume);
  }
  for (const auto& path : state_->remote_paths) add_ancestors(path);
}

void NfsServer::set_volume_parents(const std::optional<VolumeParents>& parents) {
  if (!parents) return state_->authorizer.set_volume_parents(std::nullopt);
  Authorizer::ParentTable parents_by_id;
  for (const auto& [path, security] : *parents) {
    FileId directory_id = kRootFileId;
    for (const std::string& name : path) {
      directory_id = state_->store.lookup_name(directory_id, name).value_or(0);
    }
    parents_by_id.emplace(directory_id, security);
  }
  state_->authorizer.set_volume_parents(std::move(parents_by_id));
}

void NfsServer::set_parent_history(const std::vector<ParentPeriod>& periods) {
  state_->authorizer.set_parent_history(periods);
}

void NfsServer::set_withheld_paths(std::set<std::string> paths) {
  const std::unique_lock lock{state_->volume_mutex};
  state_->withheld_paths = std::move(paths);
  state_->has_withheld_paths = !state_->withheld_paths.empty();
}

void NfsServer::set_abandoned_volumes(AbandonedVolumes volumes) {
  std::unique_lock lock{state_->volume_mutex};
  const bool has_new_volume =
      !std::ranges::includes(state_->abandoned_volumes.volume_ids, volumes.volume_ids);
  state_->abandoned_volumes = std::move(volumes);
  state_->has_abandoned_volumes = !state_->abandoned_volumes.root_ids.empty();
  lock.unlock();
  if (has_new_volume) state_->timers.add_timer({}, review_abandoned_files);
}

std::vector<ParentRestriction> NfsServer::list_parent_restrictions() {
  const std::scoped_lock lock{state_->namespace_mutex};
  return state_->parent_restrictions.list_restrictions(state_->get_lease_time());
}

void NfsServer::confirm_parent_restriction(uint64_t id) {
  const std::scoped_lock lock{state_->namespace_mutex};
  state_->parent_restrictions.confirm_restriction(id);
}

void NfsServer::refuse_parent_restriction(uint64_t id) {
  const std::scoped_lock lock{state_->namespace_mutex};
  state_->parent_restrictions.refuse_restriction(id);
}

TimePoint NfsServer::expire_directory_caches() {
  const std::scoped_lock lock{state_->namespace_mutex};
  return state_->directory_caches.end_epochs();
}

void NfsServer::trim_reclaim_bounds(std::function<void()> on_durable) {
  state_->files.visit_files([this](FileState& file) { trim_all_bounds(*state_, file); });
  state_->store.call_when_durable(state_->store.get_last_position(), std::move(on_durable));
}

void NfsServer::record_leased_directories() { rangefs::record_leased_directories(*state_); }

std::optional<AuditRecord> NfsServer::put_audit_line(std::string line) {
  return rangefs::put_audit_line(*state_, std::move(line));
}

bool NfsServer::recall_file(FileId file_id, Duration holdoff, TimePoint now) {
  EventContext context{*state_, now};
  const LockedFile file = state_->files.lock_file(file_id);
  reserve_file(*state_, *file, 0, holdoff);
  recall_for_administrator(context, *file);
  return !file->delegations.is_empty();
}

bool NfsServer::revoke_client(uint64_t client_id) {
  const std::scoped_lock lock{state_->registry_mutex};
  const auto iterator = state_->clients.find(client_id);
  if (iterator == state_->clients.end()) return false;
  fence_client(*state_, iterator->second);
  return true;
}

}  // namespace rangefs

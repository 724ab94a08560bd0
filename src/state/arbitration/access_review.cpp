#include "state/arbitration/access_review.h"

#include "state/access/authorization.h"
#include "state/delegation/recalls.h"
#include "state/recovery/last_paths.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

std::shared_ptr<const ClientAccess> get_access(Client& client) {
  const std::scoped_lock lock{client.mutex};
  return client.access;
}

/// Recalls the client's delegation of `file`, if it has one that needs more than `level`.
void recall_above_level(EventContext& context, FileState& file, const Client& client,
                        AccessLevel level) {
  const Delegation* delegation = file.delegations.find_delegation(client);
  if (delegation == nullptr) return;
  const bool is_exclusive =
      delegation->kind == DelegationKind::kWrite || delegation->extent_kind == LockKind::kExclusive;
  if (level < (is_exclusive ? AccessLevel::kWrite : AccessLevel::kRead)) {
    begin_recall(context, file, *delegation);
  }
}

void recall_all_delegations(EventContext& context, FileState& file) {
  for (const Delegation* delegation : file.delegations.list_delegations()) {
    begin_recall(context, file, *delegation);
  }
}

void review_client(EventContext& context, const std::shared_ptr<Client>& client) {
  ServerState& server = context.server;
  std::unique_lock lock{client->mutex};
  const AccessReview review = std::exchange(client->pending_access_review, AccessReview::kNone);
  const auto access = client->access;
  const std::vector<FileId> file_ids = list_file_ids(client->files);
  lock.unlock();
  {
    const std::scoped_lock namespace_lock{server.namespace_mutex};
    server.directory_caches.end_epoch(client->serial);
  }
  for (const FileId file_id : file_ids) {
    const LockedFile file = server.files.lock_file(file_id);
    recall_above_level(context, *file, *client,
                       review == AccessReview::kAllPaths
                           ? AccessLevel::kNone
                           : get_file_level(server.store, *access, *file));
  }
}

void review_moved_directory(ServerState& server, const std::string& old_path,
                            const std::string& new_path) {
  const std::scoped_lock registry_lock{server.registry_mutex};
  for (const auto& [client_id, client] : server.clients) {
    const std::scoped_lock lock{client->mutex};
    if (client->access && may_move_reduce_access(*client->access, old_path, new_path)) {
      schedule_access_review(server, client, AccessReview::kForbiddenPaths);
    }
  }
}

/// Without a final slash, so the root is "". Requires the namespace mutex.
std::string get_directory_path(const StoreReader& store, FileId directory_id) {
  const auto paths = store.list_paths(directory_id);
  return directory_id == kRootFileId || paths.empty() ? "" : paths.front();
}

}  // namespace

void schedule_access_review(ServerState& server, const std::shared_ptr<Client>& client,
                            AccessReview review) {
  AccessReview& pending_review = client->pending_access_review;
  if (pending_review == AccessReview::kNone) server.timers.add_timer({}, client, review_client);
  pending_review = std::max(pending_review, review);
}

void adopt_connection_access(ServerState& server, const std::shared_ptr<Client>& client,
                             const Connection& connection) {
  const std::scoped_lock lock{client->mutex};
  if (client->access && (connection.is_access_outdated || *client->access == connection.access)) {
    return;
  }
  const auto previous =
      std::exchange(client->access, std::make_shared<ClientAccess>(connection.access));
  if (!previous) return;
  // The server does not know which of the client's users rely on a delegation.
  ClientAccess with_previous_paths = connection.access;
  with_previous_paths.subtrees = previous->subtrees;
  schedule_access_review(
      server, client,
      with_previous_paths == *previous ? AccessReview::kForbiddenPaths : AccessReview::kAllPaths);
}

bool is_in_abandoned_volume(ServerState& server, FileId file_id) {
  if (!server.has_abandoned_volumes) return false;
  const auto file = server.store.get_metadata(file_id);
  const std::shared_lock lock{server.volume_mutex};
  return server.abandoned_volumes.root_ids.contains(file_id) ||
         (file && server.abandoned_volumes.volume_ids.contains(file->volume_id));
}

void review_abandoned_files(EventContext& context) {
  context.server.files.visit_files([&](FileState& file) {
    if (!file.delegations.is_empty() && is_in_abandoned_volume(context.server, file.id)) {
      recall_all_delegations(context, file);
    }
  });
}

void review_current_file(Compound& compound) {
  if (is_in_abandoned_volume(compound.get_server(), compound.current.file_id)) {
    const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
    return recall_all_delegations(*compound.context, *file);
  }
  if (compound.has_full_access) return;
  const LockedFile file = compound.get_server().files.lock_file(compound.current.file_id);
  recall_above_level(*compound.context, *file, compound.get_client(),
                     compound.is_user_refused ? AccessLevel::kNone
                                              : get_file_level(compound.get_store(),
                                                               compound.connection->access, *file));
}

void review_removed_name(Compound& compound, FileState& file, FileId directory_id,
                         std::string_view name) {
  ServerState& server = compound.get_server();
  std::string old_path = get_directory_path(server.store, directory_id).append("/").append(name);
  if (file.is_orphan) return compound.require_durable(set_last_path(server, file, old_path));
  if (const auto metadata = server.store.get_metadata(file.id);
      metadata && metadata->type == FileType::kDirectory) {
    return server.timers.add_timer(
        {},
        [old_path = std::move(old_path), new_path = get_directory_path(server.store, file.id)](
            EventContext& context) { review_moved_directory(context.server, old_path, new_path); });
  }
  for (const auto& [client_serial, holder] : file.holders) {
    recall_above_level(*compound.context, file, *holder->client,
                       get_file_level(server.store, *get_access(*holder->client), file));
  }
}

}  // namespace rangefs

#include "state/recovery/restore_marks.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// Null if no restore has a lock of the file.
const Client* find_restore(const FileState& file) {
  for (const auto& [serial, holder] : file.holders) {
    const Client& client = *holder->client;
    if (client.name.owner.starts_with(kRestoreClientName) && !holder->lock_states.empty() &&
        !client.is_revoked) {
      return &client;
    }
  }
  return nullptr;
}

bool is_running(const ServerState& server, const Client* restore) {
  return restore != nullptr && server.get_lease_time() < restore->lease_expiry.load();
}

}  // namespace

bool set_restore_mark(ServerState& server, FileId file_id, bool is_marked,
                      std::string_view client_name) {
  const std::scoped_lock lock{server.restore_mutex};
  const LockedFile file = server.files.lock_file(file_id);
  const Client* restore = find_restore(*file);
  if (client_name.empty() ? is_running(server, restore) && restore->own_connection_count > 0
                          : restore == nullptr || !restore->name.owner.starts_with(client_name)) {
    return false;
  }
  if (server.restore_marked_ids.contains(file_id) == is_marked) return true;
  if (is_marked) {
    server.restore_marked_ids.insert(file_id);
    server.store.put_row({file_id}, RestoreMarkRow{});
  } else {
    server.restore_marked_ids.erase(file_id);
    server.store.erase_row<RestoreMarkRow>({file_id});
  }
  file->has_restore_mark = is_marked;
  return true;
}

std::vector<FileId> list_restore_marks(ServerState& server) {
  std::unique_lock lock{server.restore_mutex};
  const auto marked_ids = server.restore_marked_ids;
  lock.unlock();
  std::vector<FileId> file_ids;
  for (const FileId file_id : marked_ids) {
    const auto metadata = server.store.get_metadata(file_id);
    if (!metadata) set_restore_mark(server, file_id, false);
    if (metadata && metadata->link_count > 0) file_ids.push_back(file_id);
  }
  return file_ids;
}

Status check_restore_mark_for_read(const Compound& compound, const FileState& file) {
  if (!is_refused_by_restore_mark(compound, file)) return Status::kOk;
  return is_running(compound.get_server(), find_restore(file)) ? Status::kDelay : Status::kIo;
}

void load_restore_marks(ServerState& server) {
  for (const auto& [key, row] : server.store.list_rows<RestoreMarkRow>()) {
    server.restore_marked_ids.insert(key.id);
    server.files.lock_file(key.id)->has_restore_mark = true;
  }
}

}  // namespace rangefs

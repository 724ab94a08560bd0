#include "state/recovery/restore_marks.h"

#include "storage/restore_record.h"

namespace rangefs {

void set_restore_mark(ServerState& server, FileId file_id, bool is_marked) {
  const std::scoped_lock lock{server.restore_mutex};
  if (server.restore_record_ids.contains(file_id) == is_marked) return;
  if (is_marked) {
    const uint64_t record_id = server.next_record_id++;
    server.restore_record_ids.emplace(file_id, record_id);
    server.store.put_client_record(record_id, encode_xdr(StoredRestoreMark{.file_id = file_id}));
  } else {
    server.store.erase_client_record(server.restore_record_ids.extract(file_id).mapped());
  }
  server.files.lock_file(file_id)->has_restore_mark = is_marked;
}

std::vector<FileId> list_restore_marks(ServerState& server) {
  std::unique_lock lock{server.restore_mutex};
  const auto record_ids = server.restore_record_ids;
  lock.unlock();
  std::vector<FileId> file_ids;
  for (const auto& [file_id, record_id] : record_ids) {
    const auto metadata = server.store.get_metadata(file_id);
    if (!metadata) set_restore_mark(server, file_id, false);
    if (metadata && metadata->link_count > 0) file_ids.push_back(file_id);
  }
  return file_ids;
}

Status check_restore_mark_for_read(const FileState& file, const Client& client) {
  if (!is_refused_by_restore_mark(file, client)) return Status::kOk;
  for (const auto& [serial, holder] : file.holders) {
    if (!is_refused_by_restore_mark(file, *holder->client)) return Status::kDelay;
  }
  return Status::kIo;
}

bool load_restore_mark(ServerState& server, const ClientRecord& record) {
  const auto file_id = decode_restore_mark(record.identity);
  if (!file_id) return false;
  server.restore_record_ids.emplace(*file_id, record.record_id);
  server.files.lock_file(*file_id)->has_restore_mark = true;
  return true;
}

}  // namespace rangefs

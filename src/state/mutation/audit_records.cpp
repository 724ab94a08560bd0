#include "state/mutation/audit_records.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

/// 0 for a file that does not exist.
uint64_t get_change_attribute(const ServerState& server, FileId file_id) {
  return server.store.get_metadata(file_id).value_or(FileMetadata{}).change;
}

}  // namespace

std::vector<AuditRecord> put_audit_records(ServerState& server, FileId changed_file_id,
                                           const std::vector<FileChange>& changes) {
  std::vector<AuditRecord> records;
  for (const FileChange& change : changes) {
    const uint64_t id = server.next_audit_id++;
    AuditEventRow row{changed_file_id, get_change_attribute(server, changed_file_id),
                      server.observer.format_file_change(id, change)};
    if (row.line.empty()) continue;
    server.store.put_row({id}, row);
    records.push_back({id, std::move(row.line)});
  }
  return records;
}

void erase_audit_records(ServerState& server, const std::vector<AuditRecord>& records) {
  for (const AuditRecord& record : records) server.store.erase_row<AuditEventRow>({record.id});
}

void publish_audit_records(ServerState& server, LogPosition position,
                           std::vector<AuditRecord> records) {
  if (records.empty()) return;
  // If the server is gone by then, the next instance recovers the rows.
  auto publish = [&observer = server.observer,
                  records = std::move(records)](EventContext& /*context*/) mutable {
    for (AuditRecord& record : records) observer.record_file_change(std::move(record));
  };
  server.store.call_when_durable(position, server.make_store_callback(std::move(publish)));
}

void recover_audit_records(ServerState& server) {
  // Each event takes a log position, so this is above the IDs of all events that survived.
  server.next_audit_id = server.store.get_last_position() + 1;
  std::vector<AuditRecord> records;
  for (auto& [key, row] : server.store.list_rows<AuditEventRow>()) {
    if (get_change_attribute(server, row.changed_file_id) == row.previous_change) {
      server.store.erase_row<AuditEventRow>(key);
    } else {
      records.push_back({key.id, std::move(row.line)});
    }
  }
  if (!records.empty()) server.observer.recover_file_changes(std::move(records));
}

}  // namespace rangefs

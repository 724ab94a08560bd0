#include "state/model/audit_line.h"

#include "storage/schema/tables.h"

namespace rangefs {

std::optional<AuditRecord> put_audit_line(ServerState& server, std::string line) {
  if (line.empty()) return std::nullopt;
  const uint64_t id = server.next_audit_id++;
  // No file has this change attribute, so recovery keeps the row.
  server.store.put_row({id}, AuditEventRow{.previous_change = UINT64_MAX, .line = line});
  return AuditRecord{id, std::move(line)};
}

}  // namespace rangefs

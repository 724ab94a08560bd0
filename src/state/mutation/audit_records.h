#pragma once

// The audit event of a change precedes it in the store's log, as an AuditEventRow, so no crash or
// failover keeps the change and loses the event. The audit log erases the row once its own file is
// synced. See journal/bugs/admin/audit-events-lost-in-a-crash.md.

#include "state/model/server_state.h"

namespace rangefs {

/// Call before the change, with the mutex that keeps others from changing `changed_file_id`.
std::vector<AuditRecord> put_audit_records(ServerState& server, FileId changed_file_id,
                                           const std::vector<FileChange>& changes);
/// Call if the change has failed, before that mutex is released.
void erase_audit_records(ServerState& server, const std::vector<AuditRecord>& records);
/// Call if it has succeeded. The observer gets `records` once the change at `position` is durable,
/// because until then a crash can undo it.
void publish_audit_records(ServerState& server, LogPosition position,
                           std::vector<AuditRecord> records);

/// Passes the stored events whose changes took effect to the observer, and erases the others. Call
/// it before anything else changes the store.
void recover_audit_records(ServerState& server);

}  // namespace rangefs

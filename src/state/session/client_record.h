#pragma once

// A client's recovery record in the store: who the client is, on which files it may hold state, and
// with what access and within what bounds. The record alone authorizes a reclaim, so that a change
// of permissions cannot take away an acknowledged lock. A function that takes a Client requires its
// mutex, and returns the position to wait for, or 0.

#include "state/model/server_state.h"
#include "storage/schema/tables.h"

namespace rangefs {

/// Lists a table whose keys are record IDs, and keeps `server.next_record_id` above them.
template <typename Row>
std::vector<KeyedRow<Row>> load_record_rows(ServerState& server) {
  std::vector<KeyedRow<Row>> rows = server.store.list_rows<Row>();
  if (!rows.empty()) {
    server.next_record_id = std::max(server.next_record_id.load(), rows.back().key.id + 1);
  }
  return rows;
}

LogPosition put_file_record(ServerState& server, uint64_t record_id, FileId file_id,
                            const FileRecord& record, bool starts_sync = false);
FileRecord decode_file_record(const ClientFileRow& row);

/// Stores whether the client may reclaim. Call it after a change of `client.is_fenced` or of
/// `client.unconfirmed_revocations`. Every later reply waits until that is durable.
void record_fence_state(ServerState& server, const Client& client);

/// Does nothing if the client has a record.
LogPosition create_client_record(ServerState& server, Client& client);

/// Adds the kShare* bits of `access` to the entry of `file_id` in `client.files` and in the record.
LogPosition record_client_file(ServerState& server, Client& client, FileId file_id,
                               uint32_t access);

/// Precondition: `client.files` has the file. Only state/recovery/bounds_updates.h calls it.
LogPosition record_file_bounds(ServerState& server, Client& client, FileId file_id,
                               const ReclaimBounds& bounds, bool starts_sync);

/// Whether the client's record of the file from before the restart is unresolved.
bool is_reclaiming_file(const Client& client, FileId file_id);

/// Removes the file from `client.files`, and from the record unless it may still be reclaimed
/// or is in grace for the client's resends.
LogPosition erase_client_file(ServerState& server, Client& client, FileId file_id);

/// For a client ID that has ended. Also erases the rows of other tables that have `record_id` as
/// key.
LogPosition erase_client_record(ServerState& server, uint64_t record_id);

/// Writes the whole record of a dormant client again.
LogPosition restore_client_record(ServerState& server, Client& client);

std::vector<FileId> list_file_ids(const FileRecordMap& files);

}  // namespace rangefs

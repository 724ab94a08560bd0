#pragma once

// A client's recovery record in the store: who the client is, on which files it may hold state, and
// with what access. The record alone authorizes a reclaim, so that a change of permissions cannot
// take away an acknowledged lock. A function that takes a Client requires its mutex, and returns
// the position to wait for, or 0.

#include "state/model/server_state.h"

namespace rangefs {

/// The `identity` of a ClientRecord. The client's identifying verifier follows, if it has one, and
/// releases before 0.4.0 ignore it. Part of the on-disk format.
struct StoredIdentity {
  static constexpr uint32_t kVersion = 1;
  /// The same fields, of a client that may not reclaim. Earlier releases take it for unreadable,
  /// which has the same effect.
  static constexpr uint32_t kFencedVersion = 2;

  uint32_t version = kVersion;
  std::string owner;
  Principal principal;
  std::string host;
  std::string address;
};

/// Decodes an `identity` that begins with `Stored::kVersion`.
template <typename Stored>
std::optional<Stored> decode_identity(const ClientRecord& record) {
  Stored stored;
  if (!XdrReader{record.identity}(stored) || stored.version != Stored::kVersion) return {};
  return stored;
}

/// Stores whether the client may reclaim. Call it after a change of `client.is_fenced` or of
/// `client.unconfirmed_revocations`. Every later reply waits until that is durable.
void record_fence_state(ServerState& server, const Client& client);

/// Does nothing if the client has a record.
LogPosition create_client_record(ServerState& server, Client& client);

/// Adds the kShare* bits of `access` to the entry of `file_id` in `client.files` and in the record.
LogPosition record_client_file(ServerState& server, Client& client, FileId file_id,
                               uint32_t access);

/// Removes the file from `client.files`, and from the record unless it may still be reclaimed.
LogPosition erase_client_file(ServerState& server, Client& client, FileId file_id);

LogPosition add_recorded_file(ServerState& server, uint64_t record_id, FileId file_id,
                              uint32_t access);

LogPosition erase_recorded_file(ServerState& server, uint64_t record_id, FileId file_id,
                                uint32_t access);

/// Returns the marked files, and erases their marks before any reply. See
/// state/recovery/wildcard_records.h.
absl::btree_set<FileId> take_undelegated_marks(ServerState& server, const RecoveryRecords& records);

/// Writes the whole record of a dormant client again.
LogPosition restore_client_record(ServerState& server, Client& client);

/// Decodes the files of `record`, and erases entries that a wider one supersedes.
FileAccessMap load_recorded_files(ServerState& server, const ClientRecord& record);

std::vector<FileId> list_file_ids(const FileAccessMap& files);

}  // namespace rangefs

#include "state/session/client_record.h"

#include <algorithm>

namespace rangefs {
namespace {

/// An entry is a file ID with the kShare* bits that were not granted above it. Version 0.1.0 stored
/// plain file IDs, which therefore authorize both reading and writing. Part of the on-disk format.
constexpr int kMissingAccessShift = 48;
/// With a file ID, an entry that only marks the file as not delegated. Part of the on-disk format.
constexpr uint64_t kUndelegatedMark = uint64_t{1} << 50;

uint64_t encode_entry(FileId file_id, uint32_t access) {
  return file_id | uint64_t{nfs::kShareBoth & ~access} << kMissingAccessShift;
}

LogPosition put_identity(ServerState& server, const Client& client) {
  const bool may_reclaim = !client.is_fenced && client.unconfirmed_revocations.empty();
  const auto verifier = client.get_identifying_verifier();
  return server.store.put_client_record(
      client.record_id,
      encode_xdr(StoredIdentity{
          .version = may_reclaim ? StoredIdentity::kVersion : StoredIdentity::kFencedVersion,
          .owner = client.name.owner,
          .principal = client.principal,
          .host = client.name.host,
          .address = client.name.address}) +
          (verifier ? encode_xdr(*verifier) : ""));
}

/// The access that the client had on the file before the restart, or null.
uint32_t* find_recovered_access(Client& client, FileId file_id) {
  if (!client.recovery) return nullptr;
  const auto entry = client.recovery->files.find(file_id);
  return entry == client.recovery->files.end() ? nullptr : &entry->second;
}

}  // namespace

void record_fence_state(ServerState& server, const Client& client) {
  if (client.record_id == 0 || client.is_revoked || client.is_dormant) return;
  server.raise_barrier(put_identity(server, client));
}

LogPosition create_client_record(ServerState& server, Client& client) {
  if (client.record_id != 0) return 0;
  client.record_id = server.next_record_id++;
  return put_identity(server, client);
}

LogPosition record_client_file(ServerState& server, Client& client, FileId file_id,
                               uint32_t access) {
  uint32_t* recovered_access = find_recovered_access(client, file_id);
  uint32_t& recorded_access = client.files[file_id];
  if (recovered_access != nullptr) recorded_access |= *recovered_access;
  const uint32_t previous_access = std::exchange(recorded_access, recorded_access | access);
  if (recorded_access == previous_access) return 0;
  if (recovered_access != nullptr) *recovered_access = recorded_access;
  create_client_record(server, client);
  const LogPosition position =
      add_recorded_file(server, client.record_id, file_id, recorded_access);
  // Second, so that a crash between the two leaves the file in the record.
  if (previous_access != 0) erase_recorded_file(server, client.record_id, file_id, previous_access);
  return position;
}

LogPosition erase_client_file(ServerState& server, Client& client, FileId file_id) {
  const uint32_t access = client.files.extract(file_id).mapped();
  if (client.is_revoked || find_recovered_access(client, file_id) != nullptr) return 0;
  return erase_recorded_file(server, client.record_id, file_id, access);
}

LogPosition add_recorded_file(ServerState& server, uint64_t record_id, FileId file_id,
                              uint32_t access) {
  return server.store.add_client_file(record_id, encode_entry(file_id, access));
}

LogPosition erase_recorded_file(ServerState& server, uint64_t record_id, FileId file_id,
                                uint32_t access) {
  return server.store.remove_client_file(record_id, encode_entry(file_id, access));
}

absl::btree_set<FileId> take_undelegated_marks(ServerState& server,
                                               const RecoveryRecords& records) {
  absl::btree_set<FileId> file_ids;
  for (const ClientRecord& record : records.clients) {
    for (const uint64_t entry : record.file_ids) {
      if ((entry & kUndelegatedMark) == 0) continue;
      file_ids.insert(entry & ~kUndelegatedMark);
      server.raise_barrier(server.store.remove_client_file(record.record_id, entry));
    }
  }
  return file_ids;
}

LogPosition restore_client_record(ServerState& server, Client& client) {
  LogPosition position = put_identity(server, client);
  for (const auto& [file_id, access] : client.files) {
    position = add_recorded_file(server, client.record_id, file_id, access);
  }
  return position;
}

FileAccessMap load_recorded_files(ServerState& server, const ClientRecord& record) {
  std::vector<uint64_t> entries = record.file_ids;
  std::ranges::sort(entries);  // An entry with full access precedes the one that it supersedes.
  FileAccessMap files;
  for (const uint64_t entry : entries) {
    if ((entry & kUndelegatedMark) != 0) continue;
    const FileId file_id = entry & ((uint64_t{1} << kMissingAccessShift) - 1);
    const uint32_t access = nfs::kShareBoth & ~static_cast<uint32_t>(entry >> kMissingAccessShift);
    if (!files.emplace(file_id, access).second) {
      erase_recorded_file(server, record.record_id, file_id, access);
    }
  }
  return files;
}

std::vector<FileId> list_file_ids(const FileAccessMap& files) {
  std::vector<FileId> file_ids;
  file_ids.reserve(files.size());
  for (const auto& [file_id, access] : files) file_ids.push_back(file_id);
  return file_ids;
}

}  // namespace rangefs

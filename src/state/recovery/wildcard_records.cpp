#include "state/recovery/wildcard_records.h"

#include "state/recovery/file_grace.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

constexpr size_t kFilesPerList = 128;

// These are each the `identity` of a ClientRecord, and part of the on-disk format. Their versions
// are distinct from those of all other identities.

struct StoredWildcard {
  static constexpr uint32_t kVersion = 0x30001;

  uint32_t version = kVersion;
  uint64_t client_record_id = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
};

struct StoredCoveredFile {
  FileId file_id = 0;
  FileSecurity permissions;
};

/// Reclaims and revocations change which files have one entry, so a second restart needs a list.
struct StoredFileList {
  static constexpr uint32_t kVersion = 0x40001;

  uint32_t version = kVersion;
  std::vector<StoredCoveredFile> files;
};

void cover_file(ServerState& server, FileState& file, const FileSecurity& permissions) {
  file.coverage = WildcardCoverage{permissions};
  add_grace_reference(server, file);
  server.covered_files.file_ids.push_back(file.id);
}

/// Covers the files with one entry that have no mark and that no stored list has, and returns them.
std::vector<StoredCoveredFile> cover_unlisted_files(ServerState& server,
                                                    const absl::btree_set<FileId>& marked_ids) {
  std::vector<StoredCoveredFile> files;
  for (const auto& [key, recovery] : server.absent_clients) {
    for (const auto& [file_id, access] : recovery->files) {
      if (access != nfs::kShareBoth) continue;  // As for every write delegation.
      if (marked_ids.contains(file_id)) continue;
      const LockedFile file = server.files.lock_file(file_id);
      const auto metadata = server.store.get_metadata(file_id);
      if (file->grace_count != 1 || !metadata) continue;
      files.push_back({file_id, {metadata->mode, metadata->uid, metadata->gid}});
      cover_file(server, *file, files.back().permissions);
    }
  }
  return files;
}

void store_file_lists(ServerState& server, std::span<const StoredCoveredFile> files) {
  while (!files.empty()) {
    const auto part = files.first(std::min(files.size(), kFilesPerList));
    server.store.put_client_record(
        server.covered_files.list_record_ids.emplace_back(server.next_record_id++),
        encode_xdr(StoredFileList{.files = {part.begin(), part.end()}}));
    files = files.subspan(part.size());
  }
}

}  // namespace

std::map<uint64_t, std::vector<WildcardRecord>> load_wildcard_records(
    const RecoveryRecords& records) {
  std::map<uint64_t, std::vector<WildcardRecord>> wildcards;
  for (const ClientRecord& record : records.clients) {
    if (const auto stored = decode_identity<StoredWildcard>(record)) {
      wildcards[stored->client_record_id].push_back(
          {record.record_id,
           {stored->uid, stored->gid, {stored->groups.begin(), stored->groups.end()}}});
    }
  }
  return wildcards;
}

absl::btree_set<uint64_t> load_covered_files(ServerState& server, const RecoveryRecords& records) {
  CoveredFiles& covered = server.covered_files;
  const absl::btree_set<FileId> marked_ids = take_undelegated_marks(server, records);
  absl::btree_set<uint64_t> record_ids;
  for (const auto& [key, recovery] : server.absent_clients) {
    if (!recovery->wildcards.empty()) ++covered.unresolved_client_count;
    for (const WildcardRecord& wildcard : recovery->wildcards)
      record_ids.insert(wildcard.record_id);
  }
  if (record_ids.empty()) return {};
  for (const ClientRecord& record : records.clients) {
    const auto list = decode_identity<StoredFileList>(record);
    if (!list) continue;
    record_ids.insert(covered.list_record_ids.emplace_back(record.record_id));
    for (const auto& [file_id, permissions] : list->files) {
      cover_file(server, *server.files.lock_file(file_id), permissions);
    }
  }
  store_file_lists(server, cover_unlisted_files(server, marked_ids));
  return record_ids;
}

bool try_reclaim_covered_file(Compound& compound, FileState& file, uint32_t access) {
  if (!file.coverage) return false;
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  const auto [mode, uid, gid] = file.coverage->permissions;
  const FileMetadata metadata{.mode = mode, .uid = uid, .gid = gid};
  const std::scoped_lock lock{client.mutex};
  if (client.is_reclaim_complete || !client.recovery || client.recovery->files.contains(file.id) ||
      std::ranges::none_of(client.recovery->wildcards, [&](const WildcardRecord& wildcard) {
        return check_open_permissions(wildcard.user, metadata, access) == Status::kOk;
      })) {
    return false;
  }
  if (file.coverage->may_have_locks) {
    client.recovery->files.emplace(file.id, access);
    add_recorded_file(server, client.record_id, file.id, access);
    add_grace_reference(server, file);
  }
  return true;
}

void rule_out_unrecorded_locks(EventContext& context, FileState& file) {
  if (file.coverage && std::exchange(file.coverage->may_have_locks, false)) {
    release_grace_reference(context, file);
  }
}

void resolve_wildcard_records(EventContext& context, const Recovery& recovery) {
  if (recovery.wildcards.empty()) return;
  ServerState& server = context.server;
  CoveredFiles& covered = server.covered_files;
  for (const WildcardRecord& wildcard : recovery.wildcards) {
    server.store.erase_client_record(wildcard.record_id);
  }
  if (--covered.unresolved_client_count > 0) return;
  for (const uint64_t record_id : std::exchange(covered.list_record_ids, {})) {
    // What was not reclaimed must not be reclaimable after another restart.
    server.raise_barrier(server.store.erase_client_record(record_id));
  }
  for (const FileId file_id : std::exchange(covered.file_ids, {})) {
    const LockedFile file = server.files.lock_file(file_id);
    rule_out_unrecorded_locks(context, *file);
    file->coverage.reset();
  }
}

}  // namespace rangefs

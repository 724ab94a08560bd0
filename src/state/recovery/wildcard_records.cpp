#include "state/recovery/wildcard_records.h"

#include "state/recovery/file_grace.h"
#include "state/session/client_record.h"

namespace rangefs {
namespace {

void cover_file(ServerState& server, FileState& file, const CoveredFileRow& row) {
  file.coverage = WildcardCoverage{{row.mode, row.uid, row.gid}};
  add_grace_reference(server, file);
  server.covered_files.file_ids.push_back(file.id);
}

/// The marks are erased before any reply, because a marked file may get a delegation again.
absl::btree_set<FileId> take_undelegated_marks(ServerState& server) {
  absl::btree_set<FileId> file_ids;
  for (const auto& [key, row] : server.store.list_rows<UndelegatedFileRow>()) {
    file_ids.insert(key.id);
    server.raise_barrier(server.store.erase_row<UndelegatedFileRow>(key));
  }
  return file_ids;
}

/// Covers the files with one entry that have no mark and no CoveredFileRow. Reclaims and
/// revocations change which files have one entry, so a second restart needs those rows.
void cover_unlisted_files(ServerState& server, const absl::btree_set<FileId>& marked_ids) {
  for (const auto& [key, recovery] : server.absent_clients) {
    for (const auto& [file_id, record] : recovery->files) {
      if (record.access != nfs::kShareBoth) continue;  // As for every write delegation.
      if (marked_ids.contains(file_id)) continue;
      const LockedFile file = server.files.lock_file(file_id);
      const auto metadata = server.store.get_metadata(file_id);
      if (file->grace_count != 1 || !metadata) continue;
      const CoveredFileRow row{metadata->mode, metadata->uid, metadata->gid};
      server.store.put_row({file_id}, row);
      cover_file(server, *file, row);
    }
  }
}

}  // namespace

std::map<uint64_t, std::vector<WildcardRecord>> load_wildcard_records(ServerState& server) {
  std::map<uint64_t, std::vector<WildcardRecord>> wildcards;
  for (const auto& [key, row] : load_record_rows<WildcardRow>(server)) {
    if (!server.store.find_row<ClientRow>({row.client_record_id})) {
      server.store.erase_row<WildcardRow>(key);
      continue;
    }
    wildcards[row.client_record_id].push_back(
        {key.id, {row.uid, row.gid, {row.groups.begin(), row.groups.end()}}});
  }
  return wildcards;
}

void load_covered_files(ServerState& server) {
  CoveredFiles& covered = server.covered_files;
  const absl::btree_set<FileId> marked_ids = take_undelegated_marks(server);
  for (const auto& [key, recovery] : server.absent_clients) {
    if (!recovery->wildcards.empty()) ++covered.unresolved_client_count;
  }
  for (const auto& [key, row] : server.store.list_rows<CoveredFileRow>()) {
    if (covered.unresolved_client_count == 0) {
      server.store.erase_row<CoveredFileRow>(key);
    } else {
      cover_file(server, *server.files.lock_file(key.id), row);
    }
  }
  if (covered.unresolved_client_count > 0) cover_unlisted_files(server, marked_ids);
}

bool try_reclaim_covered_file(Compound& compound, FileState& file, uint32_t access) {
  if (!file.coverage) return false;
  ServerState& server = compound.get_server();
  Client& client = compound.get_client();
  const auto& [mode, uid, gid, acl] = file.coverage->permissions;
  const FileMetadata metadata{.mode = mode, .uid = uid, .gid = gid, .acls = {acl}};
  const std::scoped_lock lock{client.mutex};
  if (client.is_reclaim_complete || !client.recovery || client.recovery->files.contains(file.id) ||
      std::ranges::none_of(client.recovery->wildcards, [&](const WildcardRecord& wildcard) {
        return check_open_permissions(wildcard.user, metadata, access) == Status::kOk;
      })) {
    return false;
  }
  if (file.coverage->may_have_locks) {
    client.recovery->files.emplace(file.id, FileRecord{access});
    put_file_record(server, client.record_id, file.id, {access}, /*starts_sync=*/true);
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
    server.store.erase_row<WildcardRow>({wildcard.record_id});
  }
  if (--covered.unresolved_client_count > 0) return;
  for (const FileId file_id : std::exchange(covered.file_ids, {})) {
    // What was not reclaimed must not be reclaimable after another restart.
    server.raise_barrier(server.store.erase_row<CoveredFileRow>({file_id}));
    const LockedFile file = server.files.lock_file(file_id);
    rule_out_unrecorded_locks(context, *file);
    file->coverage.reset();
  }
}

}  // namespace rangefs

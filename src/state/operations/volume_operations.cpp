// The private operation of wire/volume_types.h.

#include <sys/stat.h>

#include "state/access/authorization.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// Leaves room in a reply of the maximum size. A client finds the other referrals by LOOKUP.
constexpr size_t kMaxListSize = size_t{512} << 10;

/// Whether a LOOKUP of each name on the path would succeed for every user of this connection, and
/// end at the referral. The client skips those lookups.
bool is_reachable_by_all(Compound& compound, const RemoteVolume& volume) {
  constexpr uint32_t kSearchableByAll = S_IXUSR | S_IXGRP | S_IXOTH;
  const Store& store = compound.get_store();
  StoreResult<FileMetadata> file = store.get_metadata(kRootFileId);
  for (const std::string& name : volume.path) {
    if (!file || (file->mode & kSearchableByAll) != kSearchableByAll) return false;
    file = store.get_metadata(store.lookup_name(file->file_id, name).value_or(0));
  }
  return file && file->volume_id == volume.volume_id &&
         is_path_visible(compound.connection->access, volume.path);
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::ListReferralsArgs& /*args*/) {
  ServerState& server = compound.get_server();
  std::vector<nfs::FsLocations> referrals;
  XdrWriter encoding;
  const std::shared_lock lock{server.volume_mutex};
  for (const auto& [volume_id, volume] : server.remote_volumes) {
    if (encoding.get_size() > kMaxListSize || !is_reachable_by_all(compound, volume)) continue;
    encoding(referrals.emplace_back(
        nfs::FsLocations{volume.path, {{volume.servers, volume.remote_path}}}));
  }
  compound.reply(referrals);
  return Status::kOk;
}

}  // namespace rangefs

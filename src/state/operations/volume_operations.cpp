// The private operations of wire/volume_types.h.

#include <map>

#include "state/access/authorization.h"
#include "state/model/filehandles.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// Leaves room in a reply of the maximum size. A client finds the other referrals by LOOKUP.
constexpr size_t kMaxListSize = size_t{512} << 10;

/// Whether a LOOKUP of each name on the path would succeed for every user of this connection, and
/// end at the referral. The client skips those lookups.
bool is_reachable_by_all(Compound& compound, const RemoteVolume& volume) {
  const StoreReader& store = compound.get_store();
  StoreResult<FileMetadata> file = store.get_metadata(kRootFileId);
  for (const std::string& name : volume.path) {
    if (!file || !is_searchable_by_all(get_security(*file))) return false;
    file = store.get_metadata(store.lookup_name(file->file_id, name).value_or(0));
  }
  return file && file->volume_id == volume.volume_id &&
         is_path_visible(compound.connection->access, volume.path);
}

std::vector<nfs::FsLocations> list_referrals(Compound& compound) {
  ServerState& server = compound.get_server();
  std::vector<nfs::FsLocations> referrals;
  XdrWriter encoding;
  const std::shared_lock lock{server.volume_mutex};
  for (const auto& [volume_id, volume] : server.remote_volumes) {
    if (encoding.get_size() > kMaxListSize || !is_reachable_by_all(compound, volume)) continue;
    nfs::FsLocations& referral = referrals.emplace_back(
        nfs::FsLocations{volume.path, {{volume.servers, volume.remote_path}}});
    if (!volume.store_id.empty()) {
      referral.locations.push_back(nfs::encode_store_id(volume.store_id));
    }
    encoding(referral);
  }
  return referrals;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::ListReferralsArgs& /*args*/) {
  compound.reply(list_referrals(compound));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::DescribeNamespaceArgs& /*args*/) {
  RANGEFS_ASSIGN_OR_RETURN(root, compound.get_store().get_metadata(kRootFileId));
  std::map<std::pair<std::vector<std::string>, std::string>, uint32_t> server_list_indexes;
  std::vector<std::vector<std::string>> server_lists;
  std::vector<nfs::VolumeLocation> volumes;
  for (const auto& [path, locations] : list_referrals(compound)) {
    const auto& [servers, remote_path] = locations.front();
    const auto [entry, is_new] = server_list_indexes.try_emplace(
        {servers, nfs::decode_store_id(locations.back().servers)}, server_lists.size());
    if (is_new) {
      for (const nfs::FsLocation& location : locations) server_lists.push_back(location.servers);
    }
    volumes.push_back({path, entry->second});
    if (remote_path != path) volumes.back().remote_path = remote_path;
  }
  compound.reply(encode_filehandle(compound.get_server(), root.file_id, root.generation),
                 server_lists, volumes);
  return Status::kOk;
}

}  // namespace rangefs

// CACHE_DIRECTORY (docs/protocol.md).

#include "state/operations/operations.h"

namespace rangefs {

Status execute_operation(Compound& compound, const nfs::CacheDirectoryArgs& args) {
  std::optional<nfs::CacheDirectoryResult> result;
  if (compound.current.type == FileType::kDirectory) {
    ServerState& server = compound.get_server();
    DirectoryCacheTable& table = server.directory_caches;
    const uint64_t serial = compound.get_client().serial;
    const FileId directory_id = compound.current.file_id;
    // The event's time can precede the sending of its request, from which the client counts.
    const TimePoint now = server.options.read_clock();
    const std::scoped_lock lock{server.namespace_mutex};
    result = table.renew_lease(serial, compound.session->client, args, now);
    // The directory may have been removed or renamed since the compound found it.
    if (const auto directory = server.store.get_metadata(directory_id)) {
      result->has_contents = !server.directory_holdoffs.is_contended(directory_id, serial, now) &&
                             table.try_grant_part(serial, {directory_id}, now);
      if (server.store.lookup_name(directory->parent_id, args.own_name) == directory_id &&
          table.try_grant_part(serial, {.directory_id = directory_id, .is_location = true}, now)) {
        result->parent_id = directory->parent_id;
      }
    }
  }
  compound.reply(result);
  return Status::kOk;
}

}  // namespace rangefs

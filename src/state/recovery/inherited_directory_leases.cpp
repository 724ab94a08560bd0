#include "state/recovery/inherited_directory_leases.h"

#include "storage/schema/tables.h"

namespace rangefs {
namespace {

constexpr size_t kMaxRecordedPartCount = 1024;

}  // namespace

void record_leased_directories(ServerState& server) {
  const std::scoped_lock lock{server.namespace_mutex};
  const TimePoint now = server.options.read_clock();
  if (server.entry_leases.has_leases(now)) return;
  const auto parts = server.directory_caches.list_leased_parts(now);
  if (!parts || parts->size() > kMaxRecordedPartCount) return;
  LeasedDirectoriesRow row;
  for (const nfs::DirectoryPart& part : *parts) {
    (part.is_location ? row.location_ids : row.content_ids).push_back(part.directory_id);
  }
  server.store.put_row({}, row);
}

void inherit_directory_leases(ServerState& server) {
  std::optional<DirectoryCacheTable::PartSet> parts;
  if (const auto row = server.store.find_row<LeasedDirectoriesRow>({})) {
    parts.emplace();
    for (const FileId id : row->content_ids) parts->insert({id});
    for (const FileId id : row->location_ids) parts->insert({id, /*is_location=*/true});
    // The row does not list the leases that this instance will grant.
    server.raise_barrier(server.store.erase_row<LeasedDirectoriesRow>({}));
  }
  if (!parts) server.entry_leases.inherit_leases(server.pauses.get_tick_time());
  server.directory_caches.inherit_leases(server.pauses.get_tick_time(), std::move(parts));
}

}  // namespace rangefs

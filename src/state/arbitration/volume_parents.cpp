#include "state/arbitration/volume_parents.h"

#include <absl/strings/str_split.h>

namespace rangefs {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds{50};

/// The path of `directory`, if a volume of another group is below it.
std::optional<std::string> find_parent_path(ServerState& server, const FileMetadata& directory) {
  const std::shared_lock lock{server.volume_mutex};
  if (directory.volume_id != 0 || server.remote_paths.empty()) return std::nullopt;
  for (const std::string& path : server.store.list_paths(directory.file_id)) {
    const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty{});
    for (const auto& volume_path : server.remote_paths) {
      if (std::ranges::mismatch(names, volume_path).in1 == names.end()) return path;
    }
  }
  return std::nullopt;
}

}  // namespace

Status wait_for_volume_groups(Compound& compound, const FileMetadata& directory,
                              const MetadataUpdate& update) {
  const FileSecurity security = get_updated_security(directory, update);
  if (!Authorizer::may_restrict_access(get_security(directory), security)) return Status::kOk;
  ServerState& server = compound.get_server();
  const auto path = find_parent_path(server, directory);
  if (!path) return Status::kOk;
  const LeaseTime now = server.get_lease_time();
  const auto state = server.parent_restrictions.request_restriction(*path, security, now);
  if (state == ParentRestrictionTable::State::kConfirmed) return Status::kOk;
  if (state == ParentRestrictionTable::State::kTimedOut) return Status::kIo;
  if (state == ParentRestrictionTable::State::kTooLarge) return Status::kNoSpc;
  if (!try_park(compound)) return Status::kDelay;
  server.timers.add_timer(now + kPollInterval,
                          [waiter = compound.shared_from_this()](EventContext& context) {
                            wake_compound(context, waiter);
                          });
  return kSuspended;
}

void end_parent_restrictions(ServerState& server, const FileMetadata& directory) {
  if (const auto path = find_parent_path(server, directory)) {
    server.parent_restrictions.erase_restrictions(*path);
  }
}

}  // namespace rangefs

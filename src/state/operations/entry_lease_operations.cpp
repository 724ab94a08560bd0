// LEASE_ENTRIES (docs/protocol.md).

#include "state/access/authorization.h"
#include "state/arbitration/io_access.h"
#include "state/model/filehandles.h"
#include "state/operations/attributes.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

/// An upper bound for the attributes that a mount requests, with the filehandle.
constexpr size_t kEntryReplySize = 512;
/// A longer ACL would exceed that bound.
constexpr size_t kMaxLeasedAclEntryCount = 20;

/// A lease on such a file would delay its next write by a recall.
bool may_have_writer(const FileState& file) {
  return file.writing_open_count > 0 || file.delegations.get_writer() != nullptr ||
         file.grace_count > 0 || !file.parked_compounds.empty();
}

std::optional<FileMetadata> lease_entry(Compound& compound, const FileMetadata& directory,
                                        std::string_view name, uint64_t serial, TimePoint now) {
  ServerState& server = compound.get_server();
  if (!compound.has_full_access &&
      require_access(compound, AccessLevel::kTraverse, name) != Status::kOk) {
    return std::nullopt;
  }
  const auto file_id = server.store.lookup_name(directory.file_id, name);
  if (!file_id) return std::nullopt;
  // Each change of the file or of its names holds this mutex.
  const LockedFile file = server.files.lock_file(*file_id);
  const auto metadata = server.store.get_metadata(file->id);
  if (!metadata || metadata->type == FileType::kDirectory || may_have_writer(*file) ||
      metadata->acls.access_acl.get_entries().size() > kMaxLeasedAclEntryCount ||
      server.store.lookup_name(directory.file_id, name) != file->id ||
      !server.entry_leases.try_add_file(serial, file->id, now)) {
    return std::nullopt;
  }
  // The end of a pending overwrite would not recall the lease.
  compound.require_durable(get_read_dependency(compound, *file, metadata->change));
  return *metadata;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::LeaseEntriesArgs& args) {
  ServerState& server = compound.get_server();
  // A kernel client with a delegation changes a file's size and times without a request.
  if (server.options.delegates_to_all_clients) return Status::kNotSupp;
  if (args.names.empty() || args.names.size() > nfs::kMaxLeasedEntryCount) return Status::kInval;
  RANGEFS_RETURN_IF_ERROR(check_readable(args.mask));
  RANGEFS_ASSIGN_OR_RETURN(directory,
                           get_parent_directory(compound, compound.current, args.names.front()));
  if (!try_reserve_memory(compound, args.names.size() * kEntryReplySize)) return Status::kDelay;
  // The event's time can precede the sending of its request, from which the client counts.
  const TimePoint now = server.options.read_clock();
  const uint64_t serial =
      server.entry_leases.begin_lease(compound.session->client, directory.file_id, now);
  nfs::LeaseEntriesResult result{
      static_cast<uint32_t>(server.entry_leases.get_duration() / std::chrono::microseconds{1})};
  result.entries.reserve(args.names.size());
  for (const std::string_view name : args.names) {
    std::optional<nfs::Attributes>& entry = result.entries.emplace_back();
    const auto file = lease_entry(compound, directory, name, serial, now);
    if (file && check_not_withheld(server, directory, *file) == Status::kOk) {
      entry = get_attributes(compound, *file, args.mask);
      if (args.mask.has(nfs::Attr::kLacksXattrs) &&
          server.store.get_extended_attributes(file->file_id) == ExtendedAttributes{}) {
        entry->mask.set(nfs::Attr::kLacksXattrs);
      }
    }
  }
  compound.reply(result);
  return Status::kOk;
}

}  // namespace rangefs

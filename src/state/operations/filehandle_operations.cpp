// The operations that set or report the current filehandle.

#include "state/arbitration/access_review.h"
#include "state/model/filehandles.h"
#include "state/operations/operations.h"

namespace rangefs {
namespace {

NfsResult<FileMetadata> lookup_parent(Compound& compound) {
  RANGEFS_ASSIGN_OR_RETURN(directory, get_searchable_directory(compound, compound.current));
  if (directory.file_id == kRootFileId) return Failure{Status::kNoEnt};
  RANGEFS_ASSIGN_OR_RETURN(parent, compound.get_store().get_metadata(directory.parent_id));
  return parent;
}

bool is_abandoned_root(ServerState& server, FileId file_id) {
  if (!server.has_abandoned_volumes) return false;
  const std::shared_lock lock{server.volume_mutex};
  return server.abandoned_volumes.root_ids.contains(file_id);
}

NfsResult<FileMetadata> lookup_in_current_directory(Compound& compound, std::string_view name) {
  RANGEFS_ASSIGN_OR_RETURN(directory, get_parent_directory(compound, compound.current, name));
  RANGEFS_ASSIGN_OR_RETURN(file, lookup_child(compound, directory.file_id, name));
  RANGEFS_RETURN_IF_ERROR(check_not_withheld(compound.get_server(), directory, file));
  if (is_abandoned_root(compound.get_server(), file.file_id)) return Failure{Status::kMoved};
  return file;
}

/// A caller who may not search the directory learns nothing about any other file.
NfsResult<FileMetadata> confirm_saved_entry(Compound& compound, std::string_view name) {
  RANGEFS_RETURN_IF_ERROR(check_name(name));
  RANGEFS_ASSIGN_OR_RETURN(directory, compound.get_store().get_metadata(compound.current.file_id));
  auto file = lookup_child(compound, directory.file_id, name);
  if (!file || file->file_id != compound.saved.file_id) return Failure{Status::kAccess};
  RANGEFS_RETURN_IF_ERROR(check_not_withheld(compound.get_server(), directory, *file));
  return file;
}

/// Consumes the current filehandle (RFC 8881 section 2.6.3.1.1.8).
Status reply_security_flavors(Compound& compound) {
  compound.reply(std::vector{AuthFlavor::kSys});
  compound.current = {};
  return Status::kOk;
}

}  // namespace

Status execute_operation(Compound& compound, const nfs::PutRootFhArgs& /*args*/) {
  RANGEFS_ASSIGN_OR_RETURN(root, compound.get_store().get_metadata(kRootFileId));
  set_current_file(compound, root);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::PutFhArgs& args) {
  if (const auto location = decode_snapshot_filehandle(compound.get_server(), args.filehandle)) {
    set_current_file(compound, *location);
    return Status::kOk;
  }
  RANGEFS_ASSIGN_OR_RETURN(handle, decode_filehandle(compound.get_server(), args.filehandle));
  if (is_in_abandoned_volume(compound.get_server(), handle.file_id)) return Status::kStale;
  if (const LockedFile state = compound.get_server().files.lock_file_if_present(handle.file_id)) {
    // A file with holders is a regular file that exists, and the next operation needs its state in
    // the processor's cache anyway.
    if (!state->holders.empty() && state->generation == handle.generation) {
      compound.current = {.file_id = handle.file_id, .generation = handle.generation};
      return Status::kOk;
    }
    // Other clients open by a cached filehandle, and need this error to find the new file.
    if (state->is_orphan && state->holders.empty() && state->grace_count == 0 && !state->coverage &&
        !compound.get_client().has_extensions()) {
      return Status::kStale;
    }
  }
  RANGEFS_ASSIGN_OR_RETURN(file, compound.get_store().get_metadata(handle.file_id));
  if (file.generation != handle.generation) return Status::kStale;
  set_current_file(compound, file);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::GetFhArgs& /*args*/) {
  const CurrentFile& file = compound.current;
  compound.reply(file.snapshot
                     ? encode_filehandle(compound.get_server(), *file.snapshot)
                     : encode_filehandle(compound.get_server(), file.file_id, file.generation));
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SaveFhArgs& /*args*/) {
  compound.saved = compound.current;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::RestoreFhArgs& /*args*/) {
  if (compound.saved.file_id == 0) return Status::kNoFileHandle;
  compound.current = compound.saved;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LookupArgs& args) {
  RANGEFS_ASSIGN_OR_RETURN(file, (compound.name_flags & nfs::kNameConfirmEntry) != 0
                                     ? confirm_saved_entry(compound, args.name)
                                     : lookup_in_current_directory(compound, args.name));
  set_current_file(compound, file);
  compound.looked_up_file = file;
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::LookupPArgs& /*args*/) {
  RANGEFS_ASSIGN_OR_RETURN(parent, lookup_parent(compound));
  set_current_file(compound, parent);
  return Status::kOk;
}

Status execute_operation(Compound& compound, const nfs::SecInfoArgs& args) {
  const auto file = lookup_in_current_directory(compound, args.name);
  return file ? reply_security_flavors(compound) : file.error();
}

Status execute_operation(Compound& compound, const nfs::SecInfoNoNameArgs& args) {
  if (args.is_parent) {
    if (const auto parent = lookup_parent(compound); !parent) return parent.error();
  }
  return reply_security_flavors(compound);
}

}  // namespace rangefs

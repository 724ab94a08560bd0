#include "state/authorization/permissions.h"

#include <sys/stat.h>

#include "wire/state_types.h"

namespace rangefs {

using nfs::Status;

namespace {

/// As on Linux, S_ISGID without S_IXGRP stays if `caller` is root or a member of the file's group.
uint32_t clear_set_id_bits(const Credentials& caller, const FileMetadata& file) {
  const bool keeps_group_bit =
      (file.mode & S_IXGRP) == 0 && (caller.is_root() || caller.is_in_group(file.gid));
  return file.mode & ~(keeps_group_bit ? S_ISUID : S_ISUID | S_ISGID);
}

Status check_access(const Credentials& caller, const FileMetadata& file, AccessMask required) {
  return Authorizer::check_access(caller, get_security(file), required);
}

Status authorize_acl_update(const Credentials& caller, const FileMetadata& file,
                            MetadataUpdate& update) {
  if (!update.access_acl && !update.default_acl) return Status::kOk;
  if (file.type == FileType::kSymlink) return Status::kAttrNotSupp;
  if (update.default_acl.value_or(Acl{}) && file.type != FileType::kDirectory)
    return Status::kInval;
  if (!caller.is_owner_of(file)) return Status::kPerm;
  // An access ACL sets the mode, and so can clear S_ISGID.
  if (update.access_acl.value_or(Acl{})) update.mode = get_updated_security(file, update).mode;
  return Status::kOk;
}

/// A default ACL replaces the umask. The requested mode limits the new file's access ACL.
void inherit_acls(const FileMetadata& directory, NewFile& file) {
  const Acl& inherited = directory.acls.default_acl;
  MetadataUpdate& metadata = file.metadata;
  if (!inherited) {
    *metadata.mode &= ~file.umask;
    return;
  }
  if (!metadata.access_acl)
    metadata.access_acl = inherited.apply_mode(*metadata.mode & inherited.get_mode());
  if (!metadata.default_acl && file.type == FileType::kDirectory) metadata.default_acl = inherited;
}

}  // namespace

Status check_open_permissions(const Credentials& caller, const FileMetadata& file,
                              uint32_t share_access) {
  const AccessMask write = (share_access & nfs::kShareWrite) != 0 ? kMayWrite : 0;
  if ((share_access & nfs::kShareRead) == 0) return check_access(caller, file, write);
  if (check_access(caller, file, write | kMayRead) == Status::kOk) return Status::kOk;
  return check_access(caller, file, write | kMayExecute);
}

Status check_io_permissions(const Credentials& caller, const FileMetadata& file,
                            uint32_t share_access) {
  if ((share_access & nfs::kShareWrite) != 0 && (caller.permission_mask & kMayWrite) == 0) {
    return Status::kAccess;
  }
  return caller.is_owner_of(file) ? Status::kOk
                                  : check_open_permissions(caller, file, share_access);
}

Status check_link_permissions(const Credentials& caller, const FileMetadata& directory) {
  return check_access(caller, directory, kMayWrite | kMaySearch);
}

Status check_unlink_permissions(const Credentials& caller, const FileMetadata& directory,
                                const FileMetadata& file) {
  if (check_access(caller, directory, kMayWrite | kMaySearch) != Status::kOk)
    return Status::kAccess;
  const bool is_sticky = (directory.mode & S_ISVTX) != 0;
  return !is_sticky || caller.is_owner_of(directory) || caller.is_owner_of(file) ? Status::kOk
                                                                                 : Status::kPerm;
}

Status check_move_permissions(const Credentials& caller, const FileMetadata& file,
                              const FileMetadata& target_directory) {
  // A directory that gets another parent has its ".." entry changed.
  if (file.type == FileType::kDirectory && file.parent_id != target_directory.file_id &&
      check_access(caller, file, kMayWrite) != Status::kOk) {
    return Status::kAccess;
  }
  return check_link_permissions(caller, target_directory);
}

Status check_xattr_write_permissions(const Credentials& caller, const FileMetadata& file) {
  const bool is_directory = file.type == FileType::kDirectory;
  if ((!is_directory && file.type != FileType::kRegular) ||
      (is_directory && (file.mode & S_ISVTX) != 0 && !caller.is_owner_of(file))) {
    return Status::kPerm;
  }
  return check_access(caller, file, kMayWrite);
}

FileSecurity get_updated_security(FileMetadata file, const MetadataUpdate& update) {
  apply_security_update(update, file);
  return get_security(file);
}

Status authorize_update(const Credentials& caller, const FileMetadata& file,
                        MetadataUpdate& update) {
  if (const Status status = authorize_acl_update(caller, file, update); status != Status::kOk)
    return status;
  if (update.extended_attributes) {
    if (const Status status = check_xattr_write_permissions(caller, file); status != Status::kOk)
      return status;
  }
  const bool changes_ownership = update.uid || update.gid;
  if (!caller.is_root()) {
    if (update.mode && !caller.is_in_group(update.gid.value_or(file.gid))) *update.mode &= ~S_ISGID;
    // Clients clear set-ID bits with SETATTR before they write, which any writer may do.
    const bool is_set_id_clearing = update.mode && file.type == FileType::kRegular &&
                                    update.mode == get_mode_after_write(caller, file) &&
                                    check_access(caller, file, kMayWrite) == Status::kOk;
    const bool requires_owner = changes_ownership || (update.mode && !is_set_id_clearing);
    if (requires_owner && !caller.is_owner_of(file)) return Status::kPerm;
    if (update.uid && *update.uid != file.uid) return Status::kPerm;
    if (update.gid && *update.gid != file.gid && !caller.is_in_group(*update.gid)) {
      return Status::kPerm;
    }
  }
  if (!update.mode && file.type == FileType::kRegular) {
    if (changes_ownership) {
      update.mode = clear_set_id_bits(caller, file);
    } else if (update.size) {
      update.mode = get_mode_after_write(caller, file);
    }
  }
  return Status::kOk;
}

Status check_time_permissions(const Credentials& caller, const FileMetadata& file,
                              const MetadataUpdate& update, bool has_client_time) {
  if ((!update.access_time && !update.modify_time) || caller.is_owner_of(file)) return Status::kOk;
  if (has_client_time) return Status::kPerm;
  // The open that authorizes a truncation also authorizes the time that goes with it.
  return update.size ? Status::kOk : check_access(caller, file, kMayWrite);
}

Status authorize_creation(const Credentials& caller, const FileMetadata& directory, NewFile& file) {
  if (check_link_permissions(caller, directory) != Status::kOk) return Status::kAccess;
  const bool is_device =
      file.type == FileType::kBlockDevice || file.type == FileType::kCharacterDevice;
  if (is_device && !caller.is_root()) return Status::kPerm;

  const bool is_directory = file.type == FileType::kDirectory;
  const bool inherits_group = (directory.mode & S_ISGID) != 0;
  const uint32_t own_gid = caller.gid == Credentials::kNoGroup ? Credentials::kNobody : caller.gid;
  const FileMetadata defaults{
      .type = file.type, .uid = caller.uid, .gid = inherits_group ? directory.gid : own_gid};
  MetadataUpdate& metadata = file.metadata;
  if (file.type == FileType::kSymlink) metadata.mode = 0777;
  if (!metadata.mode) metadata.mode = is_directory ? 0700 : 0600;
  if (const Status status = authorize_update(caller, defaults, metadata); status != Status::kOk) {
    return status;
  }
  if (file.type != FileType::kSymlink) inherit_acls(directory, file);
  if (is_directory && inherits_group) *metadata.mode |= S_ISGID;
  metadata.uid = metadata.uid.value_or(defaults.uid);
  metadata.gid = metadata.gid.value_or(defaults.gid);
  return Status::kOk;
}

std::optional<uint32_t> get_mode_after_write(const Credentials& caller, const FileMetadata& file) {
  const uint32_t mode = clear_set_id_bits(caller, file);
  return caller.is_root() || mode == file.mode ? std::nullopt : std::optional{mode};
}

}  // namespace rangefs

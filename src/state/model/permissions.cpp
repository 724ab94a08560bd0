#include "state/model/permissions.h"

#include <sys/stat.h>

#include <algorithm>

#include "wire/state_types.h"

namespace rangefs {
namespace {

/// As on Linux, S_ISGID without S_IXGRP stays if `caller` is root or a member of the file's group.
uint32_t clear_set_id_bits(const Credentials& caller, const FileMetadata& file) {
  const bool keeps_group_bit =
      (file.mode & S_IXGRP) == 0 && (caller.is_root() || caller.is_in_group(file.gid));
  return file.mode & ~(keeps_group_bit ? S_ISUID : S_ISUID | S_ISGID);
}

}  // namespace

bool Credentials::is_in_group(uint32_t group) const {
  if (group == kNoGroup) return false;
  return group == gid || std::find(groups.begin(), groups.end(), group) != groups.end();
}

Credentials make_credentials(const AuthSys& credential) {
  return {credential.uid, credential.gid, {credential.groups.begin(), credential.groups.end()}};
}

void squash_root(Credentials& caller) {
  if (caller.uid == 0) caller.uid = Credentials::kNobody;
  if (caller.gid == 0) caller.gid = Credentials::kNobody;
  std::replace(caller.groups.begin(), caller.groups.end(), 0U, Credentials::kNobody);
}

uint32_t get_permissions(const Credentials& caller, const FileMetadata& file) {
  if (caller.is_root()) {
    const bool may_execute = file.type == FileType::kDirectory || (file.mode & 0111) != 0;
    return (kMayRead | kMayWrite | (may_execute ? kMayExecute : 0)) & caller.permission_mask;
  }
  if (caller.uid == file.uid) return file.mode >> 6 & caller.permission_mask;
  return (caller.is_in_group(file.gid) ? file.mode >> 3 : file.mode) & caller.permission_mask;
}

Status check_permissions(const Credentials& caller, const FileMetadata& file, uint32_t required) {
  return (get_permissions(caller, file) & required) == required ? Status::kOk : Status::kAccess;
}

Status check_open_permissions(const Credentials& caller, const FileMetadata& file,
                              uint32_t share_access) {
  const uint32_t permissions = get_permissions(caller, file);
  uint32_t allowed = 0;
  if ((permissions & (kMayRead | kMayExecute)) != 0) allowed |= nfs::kShareRead;
  if ((permissions & kMayWrite) != 0) allowed |= nfs::kShareWrite;
  return (share_access & ~allowed) == 0 ? Status::kOk : Status::kAccess;
}

Status check_io_permissions(const Credentials& caller, const FileMetadata& file,
                            uint32_t share_access) {
  if ((share_access & nfs::kShareWrite) != 0 && (caller.permission_mask & kMayWrite) == 0) {
    return Status::kAccess;
  }
  return caller.is_owner_of(file) ? Status::kOk
                                  : check_open_permissions(caller, file, share_access);
}

Status check_unlink_permissions(const Credentials& caller, const FileMetadata& directory,
                                const FileMetadata& file) {
  RANGEFS_RETURN_IF_ERROR(check_permissions(caller, directory, kMayWrite | kMayExecute));
  const bool is_sticky = (directory.mode & S_ISVTX) != 0;
  return !is_sticky || caller.is_owner_of(directory) || caller.is_owner_of(file) ? Status::kOk
                                                                                 : Status::kPerm;
}

Status authorize_update(const Credentials& caller, const FileMetadata& file,
                        MetadataUpdate& update) {
  const bool changes_ownership = update.uid || update.gid;
  if (!caller.is_root()) {
    if (update.mode && !caller.is_in_group(update.gid.value_or(file.gid))) *update.mode &= ~S_ISGID;
    // Clients clear set-ID bits with SETATTR before they write, which any writer may do.
    const bool is_set_id_clearing = update.mode &&
                                    update.mode == get_mode_after_write(caller, file) &&
                                    (get_permissions(caller, file) & kMayWrite) != 0;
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

Status authorize_creation(const Credentials& caller, const FileMetadata& directory, NewFile& file) {
  RANGEFS_RETURN_IF_ERROR(check_permissions(caller, directory, kMayWrite | kMayExecute));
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
  RANGEFS_RETURN_IF_ERROR(authorize_update(caller, defaults, metadata));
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

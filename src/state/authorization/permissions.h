#pragma once

// What POSIX requires for each kind of request, in terms of `Authorizer::check_access`.

#include "state/authorization/authorizer.h"

namespace rangefs {

/// For the kShare* bits of `share_access`. Execute permission allows reading.
nfs::Status check_open_permissions(const Credentials& caller, const FileMetadata& file,
                                   uint32_t share_access);
/// Like `check_open_permissions`, for a file that the caller already has open. Its owner always
/// passes, because a mode change does not affect open descriptors.
nfs::Status check_io_permissions(const Credentials& caller, const FileMetadata& file,
                                 uint32_t share_access);
/// For adding a name to `directory`.
nfs::Status check_link_permissions(const Credentials& caller, const FileMetadata& directory);
/// For removing or renaming the name of `file` in `directory`.
nfs::Status check_unlink_permissions(const Credentials& caller, const FileMetadata& directory,
                                     const FileMetadata& file);
/// For giving `file` a name in `target_directory` by RENAME.
nfs::Status check_move_permissions(const Credentials& caller, const FileMetadata& file,
                                   const FileMetadata& target_directory);

/// Checks the mode and ownership changes in `update`, and clears the set-ID bits that they drop.
nfs::Status authorize_update(const Credentials& caller, const FileMetadata& file,
                             MetadataUpdate& update);
/// Checks the times in `update`. With `has_client_time`, one of them is not the present.
nfs::Status check_time_permissions(const Credentials& caller, const FileMetadata& file,
                                   const MetadataUpdate& update, bool has_client_time);
/// Checks the requested ownership of a new file, and fills in its default owner, group and mode.
nfs::Status authorize_creation(const Credentials& caller, const FileMetadata& directory,
                               NewFile& file);
inline FileSecurity get_updated_security(const FileMetadata& file, const MetadataUpdate& update) {
  return {update.mode.value_or(file.mode), update.uid.value_or(file.uid),
          update.gid.value_or(file.gid)};
}
/// The mode that `file` must get before the caller modifies its data, if that differs.
std::optional<uint32_t> get_mode_after_write(const Credentials& caller, const FileMetadata& file);

}  // namespace rangefs

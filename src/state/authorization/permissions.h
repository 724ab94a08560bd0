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

/// For a change of the extended attributes of `file`.
nfs::Status check_xattr_write_permissions(const Credentials& caller, const FileMetadata& file);
/// Checks all but the size and the times in `update`, and clears the set-ID bits that it drops.
nfs::Status authorize_update(const Credentials& caller, const FileMetadata& file,
                             MetadataUpdate& update);
/// Checks the times in `update`. With `has_client_time`, one of them is not the present.
nfs::Status check_time_permissions(const Credentials& caller, const FileMetadata& file,
                                   const MetadataUpdate& update, bool has_client_time);
/// Checks the requested ownership of a new file, and fills in its default owner, group, mode and
/// ACLs.
nfs::Status authorize_creation(const Credentials& caller, const FileMetadata& directory,
                               NewFile& file);
FileSecurity get_updated_security(FileMetadata file, const MetadataUpdate& update);
/// The mode that `file` must get before the caller modifies its data, if that differs.
std::optional<uint32_t> get_mode_after_write(const Credentials& caller, const FileMetadata& file);

}  // namespace rangefs

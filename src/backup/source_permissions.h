#pragma once

// The store has POSIX ACLs and "user." attributes, but no other ACLs and no inode flags. An import
// narrows each mode, so that nobody gains access by their absence. See
// journal/bugs/backup/import-widened-access.md.

#include <sys/types.h>

#include <string>
#include <vector>

#include "storage/io_error.h"
#include "storage/store_types.h"

namespace rangefs {

struct SourcePermissions {
  /// Allows nothing that the source file denies to any user.
  mode_t mode = 0;
  FileAcls acls;  ///< They agree with `mode`.
  ExtendedAttributes extended_attributes;
  /// What the store cannot keep, such as "its immutable flag".
  std::vector<std::string> dropped_attributes;
};

/// Of the entry `name` of the open `directory`, also if that is a symbolic link. Fails if an
/// attribute that can deny access is unreadable. `path` names the entry in messages.
IoResult<SourcePermissions> read_source_permissions(int directory, const std::string& name,
                                                    const std::string& path);

/// `mode` without the access that the extended attribute `name`, which is dropped, may deny.
mode_t restrict_mode(mode_t mode, std::string_view name, std::string_view value);

}  // namespace rangefs

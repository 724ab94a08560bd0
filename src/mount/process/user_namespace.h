#pragma once

#include "base/acl.h"

namespace rangefs::mount {

/// Whether this process's user namespace maps the ID in `entry`, or it has none. The kernel rejects
/// an ACL with any other entry.
[[nodiscard]] bool is_entry_mapped(const AclEntry& entry);

}  // namespace rangefs::mount

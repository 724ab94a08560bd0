#pragma once

// The wait of a SETATTR that restricts a directory above another group's volume. Both functions
// require the namespace mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Returns kOk once each group with a volume below `directory` enforces the security that `update`
/// gives it, or if that takes search or read access from nobody. Fails with kIo after a timeout,
/// and with kNoSpc if the volume map has no room for it.
Status wait_for_volume_groups(Compound& compound, const FileMetadata& directory,
                              const MetadataUpdate& update);

/// Call once the store has the directory's new security.
void end_parent_restrictions(ServerState& server, const FileMetadata& directory);

}  // namespace rangefs

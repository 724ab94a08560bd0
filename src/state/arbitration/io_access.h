#pragma once

#include "state/model/compound.h"

namespace rangefs {

/// Checks the stateid, permissions, share reservations, grace period and delegation for one READ,
/// WRITE or size change (RFC 8881 section 9.1.2). `access` is kShareRead or kShareWrite. The caller
/// holds the file's mutex until the I/O is done, so no revocation can come between the two.
Status authorize_io(Compound& compound, FileState& file, const FileMetadata& metadata,
                    const nfs::Stateid& stateid, uint32_t access);

}  // namespace rangefs

#pragma once

#include "state/model/compound.h"

namespace rangefs {

/// Applies SET_DEADLINE to a change of the data of `file`, whose mutex must be held.
Status check_write_deadline(const Compound& compound, FileState& file);

/// Checks the stateid, permissions, share reservations, grace period and delegation for one READ,
/// WRITE or size change (RFC 8881 section 9.1.2). `access` is kShareRead or kShareWrite, of
/// `range`. The caller holds the file's mutex until the I/O is done, so no revocation can come
/// between the two.
Status authorize_io(Compound& compound, FileState& file, const FileMetadata& metadata,
                    const nfs::Stateid& stateid, uint32_t access, LockRange range = {});

/// Call it before the caller changes the file's data.
Status clear_set_id_bits(Compound& compound, const FileMetadata& metadata);

/// The range of an I/O of `size` bytes, or of one byte if `size` is 0.
inline LockRange get_io_range(uint64_t offset, uint64_t size) {
  return {offset, offset + std::min(std::max<uint64_t>(size, 1) - 1, UINT64_MAX - offset)};
}

}  // namespace rangefs

#pragma once

// The checks that a READ, WRITE or size change has in common (RFC 8881 section 9.1.2). The caller
// holds the file's mutex until the I/O is done, so no revocation can come between the two.

#include "state/model/stateids.h"

namespace rangefs {

struct IoRequest {
  FileState& file;
  const FileMetadata& metadata;
  nfs::Stateid stateid;
  uint32_t access = 0;  ///< kShareRead or kShareWrite.
  LockRange range;
};

/// Checks the stateid and the permissions. The result is empty for an anonymous stateid.
NfsResult<NamedState> check_io_access(Compound& compound, const IoRequest& request);

/// Checks the grace period, delegations and share reservations. `state` is from `check_io_access`.
Status wait_for_io_conflicts(Compound& compound, const IoRequest& request, const NamedState& state);

/// Both checks, for a read. A change of data is a DataMutation instead.
Status admit_read(Compound& compound, FileState& file, const FileMetadata& metadata,
                  const nfs::Stateid& stateid, LockRange range = {});

/// Precedes each change of the file's data or size.
void record_write_stability(const Compound& compound, FileState& file, bool is_unstable);

/// The position that must be durable before the caller sees data that the mutations up to
/// `position` have produced. A client's own unstable writes do not count: it resends them.
LogPosition get_read_dependency(const Compound& compound, const FileState& file,
                                LogPosition position);

/// The range of an I/O of `size` bytes, or of one byte if `size` is 0.
inline LockRange get_io_range(uint64_t offset, uint64_t size) {
  return {offset, offset + std::min(std::max<uint64_t>(size, 1) - 1, UINT64_MAX - offset)};
}

}  // namespace rangefs

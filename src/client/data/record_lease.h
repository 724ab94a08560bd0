#pragma once

// Most programs read a record right after they have locked it, so a server lock brings the record
// along. The server delays other clients' changes of it for a short lease, or until the unlock.
// Whatever sends an unlock must therefore reset `FileState::leased_record` first.

#include "client/model/file_state.h"

namespace rangefs::client {

/// Appends LEASE_RECORD to a LOCK of `range`, if the record is likely to be read. Returns the
/// record without its data.
std::optional<LeasedRecord> request_record(CoreState& core, const OpenInstance& open,
                                           LockRange range, CallBuilder& builder);

/// Fills all of `buffer` from the file's leased record, or returns false.
bool try_read_leased_record(CoreState& core, FileState& file, uint64_t offset,
                            std::span<std::byte> buffer);

}  // namespace rangefs::client

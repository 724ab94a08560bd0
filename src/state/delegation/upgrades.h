#pragma once

// The change from ranges to a write delegation. Every function requires the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Offers the file to a client with ranges that could have all of it, or arranges to check again
/// when the hold-off ends. The offers of one tick, or under load of up to 2 s, share a callback.
void check_range_upgrade(EventContext& context, FileState& file);

/// The write delegation that a FILE_GET through `open` has been granted, if the client has it.
std::optional<nfs::Stateid> find_earlier_upgrade(Compound& compound, const FileState& file,
                                                 const OpenState& open,
                                                 const FileMetadata& metadata);
bool may_upgrade_ranges(Compound& compound, const FileState& file, const OpenState& open);
/// Replaces the range delegation of `holder` with a write delegation, and returns its stateid.
nfs::Stateid upgrade_ranges(Compound& compound, FileState& file, Holder& holder,
                            const FileMetadata& metadata);

}  // namespace rangefs

#pragma once

// The change from a write delegation to ranges, and back. Every function requires the file's mutex.

#include "state/model/compound.h"
#include "wire/handoff_types.h"

namespace rangefs {

/// Makes server locks of the client's locks, and replaces its write delegation with the kept
/// extents. Does nothing if that delegation has ended. After a failure it remains.
Status apply_handoff(EventContext& context, FileState& file, const Client& client,
                     const nfs::HandOverArgs& args);

/// Offers the file to a client with ranges that could have all of it, or arranges to check again
/// when the hold-off ends.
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

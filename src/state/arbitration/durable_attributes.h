#pragma once

// Keeps attributes that a crash can undo out of replies. A query leaves out the stable overwrites
// that are not yet durable, because their writers have no reply either. It waits for any other
// change. So an open or a handoff does not wait for a write to another record.

#include "state/model/compound.h"

namespace rangefs {

/// Call under the file's mutex, after a stable write at `position` that has changed only data and
/// times. `previous` is from before that write.
void record_overwrite(const Compound& compound, FileState& file, const FileMetadata& previous,
                      LogPosition position);

/// Makes the attributes in `mask` of `metadata` durable by the time of the reply. Its change
/// attribute stays the latest, so that caches of data become invalid. No file's mutex may be held.
void select_durable_attributes(Compound& compound, const nfs::Bitmap& mask, FileMetadata& metadata);

}  // namespace rangefs

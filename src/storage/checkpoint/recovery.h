#pragma once

// Loads the AppliedState of a disk on which no LogStore is open.

#include "storage/apply/applied_state.h"

namespace rangefs {

/// The disk's checkpoint, of either format version. The phase is kEmpty if it was never
/// initialized. Fails with kCorrupt if it has parts of a store but no checkpoint.
IoResult<std::unique_ptr<AppliedState>> load_applied_state(Disk& disk, const StoreOptions& options);

/// A state that ignores what the disk holds.
std::unique_ptr<AppliedState> make_empty_state(Disk& disk, const StoreOptions& options);

/// Applies the log up to `max_position`. Only a checkpoint with a new log makes that durable.
IoResult<> replay_into_state(AppliedState& state, LogPosition max_position);

/// A salt that invalidates every frame that was written with `old_salt`.
uint64_t make_log_salt(uint64_t old_salt, uint64_t random_value);

/// Commits a checkpoint whose anchor has a new salt, and marks its log as empty.
IoResult<> write_first_checkpoint(AppliedState& state);

}  // namespace rangefs

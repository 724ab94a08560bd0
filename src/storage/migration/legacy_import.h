#pragma once

#include "storage/apply/applied_state.h"

namespace rangefs {

/// Fills an empty `state` from the checkpoint of format version 1, if the disk has one. Each file's
/// data stays where it is, behind a block map. Writes nothing: the state's first checkpoint
/// converts the store. The log has the same format in both versions.
IoResult<> import_legacy_checkpoint(AppliedState& state);

}  // namespace rangefs

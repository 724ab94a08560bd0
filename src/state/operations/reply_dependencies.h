#pragma once

// Keeps what a crash can undo out of replies. By default, a reply waits for the last change of the
// files that its operations name. An error can depend on any file, so it waits for the whole log.
// Only the operations and statuses that reply_dependencies.cpp lists wait for less.

#include "state/model/compound.h"

namespace rangefs {

/// Call after an attempt of `op` that began with the current file `file_id`. No mutex may be held.
void require_durable_inputs(Compound& compound, nfs::Op op, FileId file_id, FileType type,
                            Status status);

}  // namespace rangefs

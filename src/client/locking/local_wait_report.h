#pragma once

#include "client/locking/lock_operation.h"

namespace rangefs::client {

/// Tells the server every second that `operation` still waits for a lock of this client, which the
/// server would not see otherwise. Call once, at its first local conflict.
void report_local_wait(CoreState& core, const FileReference& file,
                       std::weak_ptr<LockOperation> operation);

}  // namespace rangefs::client

#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// The server would refuse a handoff with too many locks, and all of them would be lost. So the
/// client enforces the server's limit on the locks that it grants. Returns true if the file's table
/// may grow. An unlock that splits a lock may use twice the limit.
[[nodiscard]] bool reserve_lock(CoreState& core, FileState& file, bool is_for_unlock);

}  // namespace rangefs::client

#pragma once

// Keeps the last path of an open file without a name across restarts. `FileTable` erases the
// record with the file.

#include "state/model/server_state.h"

namespace rangefs {

/// Returns the position to wait for, or 0. Requires the file's mutex.
LogPosition set_last_path(ServerState& server, FileState& file, std::string_view path);

/// Call it once the files are in their grace period.
void load_last_paths(ServerState& server);

}  // namespace rangefs

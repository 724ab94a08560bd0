#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Implements `CoreState::advance_file`.
void advance_file(CoreState& core, FileState& file);

/// Counts `open` in its file. Unless that `is_new_file`, this completes a pending last close.
void add_open(CoreState& core, const OpenReference& open, bool is_new_file);
void close_open(CoreState& core, const OpenReference& open, Callback<void> callback);

/// Releases the locks, delegation and open that the server has for `file`, which must not be in
/// `core.files`.
void close_at_server(CoreState& core, const FileReference& file, Callback<void> callback);

/// True if the application would miss something if the server's state of `file` were gone.
[[nodiscard]] bool has_locks_or_writes(const CoreState& core, FileState& file);

/// Implements `CoreState::lose_file`. If `file` had locks or writes, it also ends the client's
/// other files, on every server: a lock can guard any file.
void lose_file(CoreState& core, FileState& file, nfs::Status status);

/// Ends `file` and fails its pending and later calls with `error`.
void retire_file(CoreState& core, FileState& file, const Error& error);

}  // namespace rangefs::client

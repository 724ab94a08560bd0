#pragma once

#include "client/file_state.h"

namespace rangefs::client {

/// Starts whatever work the state of `file` now permits.
void advance_file(CoreState& core, FileState& file);

/// Fails unless `open` is usable and has all of `share_access`.
[[nodiscard]] Result<void> check_open(const CoreState& core, const OpenInstance& open,
                                      uint32_t share_access = 0);

void close_open(CoreState& core, const OpenReference& open, Callback<void> callback);

/// Releases the locks, delegation and open that the server has for `file`, which must not be in
/// `core.files`.
void close_at_server(CoreState& core, const FileReference& file, Callback<void> callback);

/// Ends `file` because the server revoked or refused its state, and reports the loss.
void lose_file(CoreState& core, FileState& file, nfs::Status status);

/// Ends `file` and fails its pending and later calls with `error`.
void retire_file(CoreState& core, FileState& file, const Error& error);

/// Converts the failure of a call that used a stateid of `file`, losing the file if it is revoked.
[[nodiscard]] Error handle_file_status(CoreState& core, FileState& file, nfs::Status status);

}  // namespace rangefs::client

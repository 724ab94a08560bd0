#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Decrements `write_in_flight_count`.
void end_write_attempt(CoreState& core, FileState& file);

/// Keeps a copy of an acknowledged write for as long as a server crash could undo it.
void record_write(CoreState& core, FileState& file, uint64_t offset, std::string_view data,
                  const nfs::WriteResult& result);

/// False while the copies use so much memory that new writes should be stable.
[[nodiscard]] bool may_write_unstable(const CoreState& core);

/// Starts a COMMIT, unless one is pending or nothing is uncommitted.
void start_commit(CoreState& core, FileState& file);

/// Runs `action` once the writes recorded so far are stable or have failed; at once if they are.
void call_when_committed(CoreState& core, FileState& file, std::function<void()> action);

/// Returns, once, the failure of an earlier commit. Always fails for a retired file.
[[nodiscard]] Result<void> take_commit_result(FileState& file);

/// Sends the recorded writes again, because the server may have lost them.
void resend_uncommitted_writes(CoreState& core, FileState& file);

/// Returns true, and submits `request` later, if the server's copy of `file` is being repaired.
bool defer_during_resend(FileState& file, Request& request);

void discard_uncommitted_writes(CoreState& core, FileState& file, const Error& error);

}  // namespace rangefs::client

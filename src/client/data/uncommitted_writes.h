#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Returns true, and submits `request` later, if `range` overlaps an unstable write in flight or an
/// earlier write is deferred. Replies do not show which of two writes the server executed last.
bool defer_overlapping_write(FileState& file, LockRange range, Request& request);

/// Counts a WRITE within `range` that is about to be sent, and returns the stability to ask for. It
/// is unstable only if those bytes are delegated to this client alone, no file of another replica
/// group is open, and the copies of such writes fit their memory limit.
[[nodiscard]] Stability begin_write_attempt(CoreState& core, FileState& file, LockRange range,
                                            Stability requested);
/// Ends an attempt, after `record_write` if it succeeded.
void end_write_attempt(CoreState& core, FileState& file, LockRange range, Stability stability);

/// Appends the operations that follow a WRITE or APPEND with `stability`.
void encode_write_version(const CoreState& core, Stability stability, CallBuilder& builder);
/// Keeps a copy of an acknowledged write for as long as a server crash could undo it.
/// `remaining_results` are those of `encode_write_version`.
void record_write(CoreState& core, FileState& file, uint64_t offset, std::string_view data,
                  const nfs::WriteResult& result, Reply remaining_results);

/// Forgets the writes up to `last_serial`, which a later stable change has made stable. That holds
/// only for a server with one ordered log.
void confirm_writes(CoreState& core, FileState& file, uint64_t last_serial);

/// Forgets the copy of `range`, which a resend has made stable.
void erase_writes(CoreState& core, FileState& file, Range range);

/// Starts a COMMIT, unless one is pending or nothing is uncommitted.
void start_commit(CoreState& core, FileState& file);

/// Runs `action` once the writes recorded so far are stable or have failed; at once if they are.
void call_when_committed(CoreState& core, FileState& file, std::function<void()> action);
/// The same, also for the unstable writes in flight.
void call_when_file_stable(CoreState& core, FileState& file, std::function<void()> action);

/// For a change that a resend would undo, such as a truncation. Every new write of `file` is stable
/// until the returned wrapper of `callback` runs, because the server may execute it first.
template <typename T>
[[nodiscard]] Callback<T> keep_writes_stable(FileState& file, Callback<T> callback) {
  ++file.uncommitted.overriding_change_count;
  return [reference = file.shared_from_this(), callback = std::move(callback)](Result<T> result) {
    --reference->uncommitted.overriding_change_count;
    callback(std::move(result));
  };
}

/// True if any write to any file of this replica group is unstable or is in flight as such.
[[nodiscard]] inline bool has_unstable_writes(const CoreState& core) {
  return !core.unstable_files.empty();
}

/// Runs `action` in `core` once all those writes are stable or have failed; at once if there are
/// none. It must precede each release that another client can see: a lock can guard another file.
void call_when_writes_stable(CoreState& core, std::function<void()> action);

/// The same test for the client's other replica groups. While it holds, `core` grants no lock, so
/// that no release has to wait for a commit in another group.
[[nodiscard]] bool has_foreign_unstable_writes(const CoreState& core);
/// Commits those writes, and advances `file` after each group.
void commit_foreign_writes(CoreState& core, const FileReference& file);

/// For an action of `call_when_committed`: fails if the file is retired, so its writes may be lost.
[[nodiscard]] Result<void> get_commit_result(const FileState& file);

/// Sends the recorded writes again, because the server may have lost them.
void resend_uncommitted_writes(CoreState& core, FileState& file);

/// Returns true, and submits `request` later, if the server's copy of `file` is being repaired or
/// the file is being opened again. A query needs only the open for reading. A null `file` waits for
/// every repair.
bool defer_during_recovery(CoreState& core, const FileState* file, Request& request);
/// Call when a file has recovered. The requests of the others are deferred again.
void submit_deferred_requests(CoreState& core);

/// For a file that is retired.
void discard_uncommitted_writes(CoreState& core, FileState& file);
/// A commit or a resend has failed with `error`. Fences the client, unless all writes are stable.
void handle_lost_writes(CoreState& core, FileState& file, const Error& error);

}  // namespace rangefs::client

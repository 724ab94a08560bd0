#pragma once

// Requests that wait on a file, and the file's timer. Unless stated otherwise, a function requires
// the file's mutex.

#include "state/model/compound.h"
#include "wire/admin_types.h"

namespace rangefs {

/// Checks the file's recall, lock waiters and reservations no later than `deadline`.
void schedule_file_check(ServerState& server, FileState& file, LeaseTime deadline);

/// Parks the compound on `file`. If it may not wait, reserves the file for its retry and returns
/// `retry_status`. See `FileWait` for `blocker_serials`.
Status park_on_file(Compound& compound, FileState& file, Status retry_status, FileUse use,
                    LockRange range, std::span<const uint64_t> blocker_serials = {});

/// If the compound is the retry of a request that `park_on_file` turned away, it continues that
/// request's wait, so that the wait counts once.
void continue_retried_wait(Compound& compound, FileState& file, FileUse use, LockRange range);

/// Counts the compound's wait for a recall, if it has one that is not counted yet.
void end_recall_wait(Compound& compound);

void record_local_wait(Compound& compound, FileState& file, const nfs::ReportLocalWaitArgs& args);

/// When the compound's lock request began to wait: for a recall, for the grace period, or inside
/// its client. Removes the client's report of that wait.
TimePoint take_lock_wait_start(const Compound& compound, FileState& file, std::string_view owner,
                               LockRange range);

/// The part of the compound's machine name that describes the calling process, or nothing.
std::string_view get_process_name(const Compound& compound);

/// Takes a resumed compound off the list of the file that it was parked on. No mutex may be held.
void leave_parked_file(Compound& compound);

void wake_parked_compounds(EventContext& context, FileState& file);
/// Wakes only those for which no delegation remains. Call it when one has shrunk or ended.
void wake_unblocked_compounds(EventContext& context, FileState& file);

/// Keeps the file from being delegated to anyone but `client_serial` for `duration`.
void reserve_file(ServerState& server, FileState& file, uint64_t client_serial, Duration duration);

}  // namespace rangefs

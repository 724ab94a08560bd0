#pragma once

// Requests that wait on a file, and the file's timer. Unless stated otherwise, a function requires
// the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Checks the file's recall, lock waiters and reservations no later than `deadline`.
void schedule_file_check(ServerState& server, FileState& file, LeaseTime deadline);

/// Parks the compound on `file`. If it may not wait, reserves the file for its retry and returns
/// `retry_status`.
Status park_on_file(Compound& compound, FileState& file, Status retry_status);

/// Takes a resumed compound off the list of the file that it was parked on. No mutex may be held.
void leave_parked_file(Compound& compound);

void wake_parked_compounds(EventContext& context, FileState& file);

/// Keeps the file from being delegated to anyone but `client_serial` for `duration`.
void reserve_file(ServerState& server, FileState& file, uint64_t client_serial, Duration duration);

}  // namespace rangefs

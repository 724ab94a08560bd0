#pragma once

// What a request must wait for or is denied by. A conflicting holder whose lease has expired is
// dropped instead. Every function requires the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Returns kOk if no other client has a delegation of the file. Otherwise starts the recall and
/// parks the compound, or returns the error that tells the client to retry or to give up.
Status wait_for_recall(Compound& compound, FileState& file);

/// Like `wait_for_recall`, but first waits for the file's grace period: a delegation that has not
/// been reclaimed cannot be recalled.
Status wait_for_grace_and_recall(Compound& compound, FileState& file);

/// A lock that conflicts with `lock`. Drops conflicting holders whose lease has expired.
std::optional<HeldLock> find_live_conflict(EventContext& context, FileState& file,
                                           const Client& client, const HeldLock& lock);

/// Handles the deadlines of the file's recalls and lock waiters.
void check_file(EventContext& context, FileState& file);

}  // namespace rangefs

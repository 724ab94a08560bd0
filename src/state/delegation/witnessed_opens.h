#pragma once

// Answers an open before its recovery entry is durable (spec/witness.pml).
//
// After a restart, a delegation's holder keeps the file in grace until it has reclaimed. So it can
// retain the entry of a visitor, another client that opens the file, in place of the log: it is the
// entry's witness. The entry travels with the recall, so the handoff waits for nothing else.
// Under the same conditions, the HostWitness retains the entry of a visitor on the server's host.
// state/recovery/witness_recovery.h restores the entries that the log has lost.

#include "state/model/compound.h"

namespace rangefs {

/// Returns whether the compound's reply may rely on a witness for the entry of `visitor`, which the
/// compound has just created. Requires the file's mutex, and no client's.
bool try_find_witness(Compound& compound, FileState& file, const Holder& visitor);

/// Returns the entry that a recall of `delegation` should carry, or null. Requires the file's
/// mutex.
std::shared_ptr<PendingEntry> take_unsent_entry(FileState& file, const Delegation& delegation);

/// Returns true if the compound's entry is neither durable nor witnessed, and then runs `action`
/// once it is. Call it when the last operation has ended. No mutex may be held.
bool defer_until_witnessed(Compound& compound, std::function<void(EventContext&)> action);

}  // namespace rangefs

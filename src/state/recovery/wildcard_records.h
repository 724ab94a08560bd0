#pragma once

// Recovery from the wildcard records that version 0.3.0 stored (spec/recovery.pml).
//
// A client's wildcard record says that it may have state on any *covered* file: one that exactly
// one other client's recovery record names, without marking it as undelegated.
//
// A covered file is in grace until the clients with wildcard records are resolved, or until its
// holder reclaims the delegation, which proves that nobody else got a lock.
//
// A function that takes a FileState requires its mutex. No client's mutex may be held.

#include "state/model/compound.h"

namespace rangefs {

/// Returns the wildcard records, by the ID of their client's recovery record. Erases those without
/// one.
std::map<uint64_t, std::vector<WildcardRecord>> load_wildcard_records(ServerState& server);

/// Puts the covered files in grace. Call it once `server.absent_clients` is loaded.
void load_covered_files(ServerState& server);

/// Whether a wildcard record lets the client reclaim an open, with the kShare* bits of `access`, of
/// a file that its recovery record does not name. If the client may also have locks there, adds the
/// file to that record.
bool try_reclaim_covered_file(Compound& compound, FileState& file, uint32_t access);

/// For a reclaim which proves that no client has a lock on `file` under a wildcard record.
void rule_out_unrecorded_locks(EventContext& context, FileState& file);

/// Erases the wildcard records of a resolved client. The last one releases the covered files. No
/// mutex may be held.
void resolve_wildcard_records(EventContext& context, const Recovery& recovery);

}  // namespace rangefs

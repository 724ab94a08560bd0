#pragma once

// Restores the recovery entries that only a witness had (state/delegation/witnessed_opens.h).
//
// A returning witness reports them before it reclaims, and they then join their visitors' records.
// A visitor that returns first may reclaim what its users can open of the files that are in grace.
// If a witness is resolved without a report, its files are *reserved*: they stay in grace until
// every visitor is resolved. The HostWitness reports at the start. If its memory is lost, the files
// of all witnesses are reserved.
//
// No mutex may be held, except as stated.

#include "state/model/compound.h"

namespace rangefs {

/// Returns the users of each visitor, by the ID of its recovery record. Erases the rows without
/// one.
std::map<uint64_t, std::vector<Credentials>> load_visitor_records(ServerState& server);

/// Marks the witnesses, and puts the reserved files in grace. Call it once `server.absent_clients`
/// is loaded.
void load_witness_records(ServerState& server);

/// REPORT_WITNESSED.
Status restore_witnessed_entries(Compound& compound, std::span<const nfs::ReportedEntry> entries);

/// Adds `file` to the record of a visitor that reclaims an open with the kShare* bits of `access`,
/// if a witness may have that entry. Requires the file's mutex.
void admit_unreported_entry(Compound& compound, FileState& file, uint32_t access);

/// Reserves the files of a witness that has not reported. Call it before `recovery` releases any of
/// them. `client` is null if its record is erased.
void reserve_unreported_files(ServerState& server, const Recovery& recovery, Client* client);

/// Erases the rows of a resolved client. The last visitor releases the reserved files.
void resolve_witness_records(EventContext& context, const Recovery& recovery, Client* client);

}  // namespace rangefs

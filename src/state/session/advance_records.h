#pragma once

// A client's first open of a file waits until its recovery record names the file. For a client that
// opens one file after another in the order of their creation, the server logs those entries in
// advance. Every function requires the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Call before the client becomes a holder of `file`. Erases the file's advance entry unless it is
/// for this client and `access`. No client's mutex may be held.
void erase_other_advance_record(Compound& compound, FileState& file, uint32_t access);

// Call the functions below when the client becomes a holder, with its mutex.

/// Adds the file's advance entry to `client.files` and returns its position, or 0 if there is none.
LogPosition take_advance_record(Client& client, FileState& file);

void schedule_advance_records(Compound& compound, const FileState& file, uint32_t access);

}  // namespace rangefs

#pragma once

// Durable records of the calls that took effect: one for each client owner and slot. They outlast
// sessions, leases and restarts, so that a client never repeats a call whose reply it lost.

#include "state/model/compound.h"
#include "wire/call_types.h"

namespace rangefs {

/// Sets `compound.call_record`, which the compound's mutation passes to the store.
void tag_call(Compound& compound, uint64_t serial);

/// Adds the offset of an append to the compound's call record, if it has one.
void set_append_offset(Compound& compound, uint64_t offset);

/// Appends the result of FIND_CALL. Returns NFS4ERR_DELAY while the call may still take effect.
Status reply_call_record(Compound& compound, const nfs::FindCallArgs& args);

/// For a client that has no call pending.
void erase_call_records(ServerState& server, const Client& client);

/// Starts the timer that erases the records of clients that did not end their client ID.
void start_call_record_expiry(ServerState& server);

}  // namespace rangefs

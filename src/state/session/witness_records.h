#pragma once

// What the store must say in advance for an open to be witnessed: which clients may be witnesses,
// and which may rely on one. See state/delegation/witnessed_opens.h. A function that takes a Client
// requires its mutex.

#include "state/model/server_state.h"

namespace rangefs {

/// Stores the client's WitnessRow, unless it has one, cannot be a witness, or is still reclaiming.
void record_witness(ServerState& server, Client& client);

/// Adds `user` to the client's VisitorRow, which is erased after a while without a call. Returns
/// whether that is durable. The entries that the client has logged so far precede the erasure.
bool record_visitor(ServerState& server, const std::shared_ptr<Client>& client,
                    const Credentials& user);

/// The files for which a witness that has not reported may have entries.
std::vector<FileId> list_unreported_file_ids(const Recovery& recovery);

/// Stores a ReservedFileRow for each of those files. Call it before any entry of `recovery` is
/// erased. Any mutex may be held.
void store_file_reservations(ServerState& server, const Recovery& recovery);

}  // namespace rangefs

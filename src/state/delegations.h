#pragma once

// Write delegations: grant, recall and return (RFC 8881 section 10.4). Unless stated otherwise, a
// function requires the file's mutex, which orders every grant against every recall.

#include "state/compound.h"

namespace rangefs {

/// Returns kOk if no other client has a delegation of the file. Otherwise starts the recall and
/// parks the compound, or returns the error that tells the client to retry or to give up.
Status wait_for_recall(Compound& compound, FileState& file);

/// Like `wait_for_recall`, but first waits for the file's grace period: a delegation that has not
/// been reclaimed cannot be recalled.
Status wait_for_grace_and_recall(Compound& compound, FileState& file);

/// Takes a resumed compound off the list of the file that it was parked on. No mutex may be held.
void leave_parked_file(Compound& compound);
void wake_parked_compounds(EventContext& context, FileState& file);

/// Grants a delegation with a new open if policy allows. `want` is the kWant* value of the request.
nfs::OpenDelegation offer_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, uint32_t share_access,
                                     uint32_t want);

/// Restores a delegation after a restart. The file must not be delegated to another client.
nfs::OpenDelegation reclaim_delegation(Compound& compound, FileState& file, Holder& holder,
                                       const FileMetadata& metadata);

/// Does nothing if the file is not delegated or is being recalled.
void begin_recall(EventContext& context, FileState& file);

/// Resends the recall, revokes an expired holder or marks the recall overdue, as time requires.
void check_recall(EventContext& context, FileState& file);

/// Schedules a resend. An error never ends a delegation. No mutex may be held.
void handle_recall_error(EventContext& context, const Callback& callback);

/// Destroys the delegation and wakes the requests that waited for it.
void end_delegation(EventContext& context, FileState& file);

/// Keeps the file from being delegated to anyone but `client_serial` for `duration`.
void reserve_file(ServerState& server, FileState& file, uint64_t client_serial, Duration duration);

DelegationReport describe_delegation(const ServerState& server, const FileState& file);

}  // namespace rangefs

#pragma once

// Write delegations: grant, recall and return (RFC 8881 section 10.4). Unless stated otherwise, a
// function requires the file's mutex, which orders every grant against every recall.

#include "state/model/compound.h"

namespace rangefs {

/// The answer to a WANT_DELEGATION that policy refuses.
std::optional<nfs::OpenDelegation> find_delegation_refusal(Compound& compound,
                                                           const FileState& file, uint32_t want);
nfs::OpenDelegation grant_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata);

/// Grants a delegation with a new open if policy allows. `want` is the kWant* value of the request.
nfs::OpenDelegation offer_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, uint32_t share_access,
                                     uint32_t want);

/// Restores a delegation after a restart. The file must not be delegated to another client.
nfs::OpenDelegation reclaim_delegation(Compound& compound, FileState& file, Holder& holder,
                                       const FileMetadata& metadata);

/// Does nothing if the file is not delegated or is being recalled.
void begin_recall(EventContext& context, FileState& file);

/// Resends the recall or marks it overdue, as time requires.
void check_recall(EventContext& context, FileState& file);

/// Destroys the delegation and wakes the requests that waited for it.
void end_delegation(EventContext& context, FileState& file);

DelegationReport describe_delegation(const ServerState& server, const FileState& file);

}  // namespace rangefs

#pragma once

// The grant of read and write delegations (RFC 8881 section 10.4), and the policy that every kind
// of delegation shares. Every function requires the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// Whether `client` may be given a delegation of any file now.
bool may_receive_delegations(const ServerState& server, Client& client);
bool is_reserved_for_others(const ServerState& server, const FileState& file, const Client& client);
/// Whether another client's state on the file rules out a write delegation for `client`.
bool has_other_user(const ServerState& server, const FileState& file, const Client& client);
/// Whether requests are waiting, or were too recently, to delegate the whole file to `client`.
bool is_contended(const ServerState& server, const FileState& file, const Client& client);
LeaseTime get_holdoff_end(const ServerState& server, const FileState& file);
/// Keeps the state of a file without holders until its hold-off ends.
void preserve_holdoff(ServerState& server, FileState& file);

/// Why the client may not have the file, apart from a delegation that it has already.
std::optional<nfs::NoDelegationReason> find_policy_refusal(Compound& compound,
                                                           const FileState& file, uint32_t want);
/// Makes the reply with a file delegation wait for what a restart must not undo.
void require_durable_grant(Compound& compound, const FileState& file, const FileMetadata& metadata);

/// The answer to a WANT_DELEGATION that policy refuses. `want` is the kWant* value of the request.
std::optional<nfs::OpenDelegation> find_delegation_refusal(Compound& compound,
                                                           const FileState& file, uint32_t want);
/// `type` is kRead or kWrite.
nfs::OpenDelegation grant_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, nfs::DelegationType type);

/// Grants a delegation with a new open if policy allows.
nfs::OpenDelegation offer_delegation(Compound& compound, FileState& file, Holder& holder,
                                     const FileMetadata& metadata, uint32_t share_access,
                                     uint32_t want);

/// Restores a delegation of `type`, which may be none, after a restart. For a write delegation, no
/// other client may have one.
nfs::OpenDelegation reclaim_delegation(Compound& compound, FileState& file, Holder& holder,
                                       const FileMetadata& metadata, nfs::DelegationType type);

/// A client resends its unstable writes after a restart, which must not undo or hide a change that
/// another client has made or seen. So a write may stay unstable only if its bytes are delegated
/// exclusively to a client that commits before it returns them, which Linux does not.
bool admit_unstable_write(const Compound& compound, FileState& file, LockRange range);

}  // namespace rangefs

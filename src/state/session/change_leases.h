#pragma once

// In a cluster, a lock in one replica group can guard a file in another. While a mount has a
// group's *change lease*, that group makes no change that change_reports.h would report to it, so
// the mount need not ask that group before it reports a lock. Each reply says whether the mount has
// the lease.
//
// A change first recalls the lease. The recall ends in one of three ways:
//
// - The mount answers CB_FILES_CHANGED, or acknowledges a later list.
// - Every other group has applied a *notice*, and so flags its replies to the mount, with every
//   grant among them. The cluster's FenceService carries the notices.
// - The mount's lease, as of the start of the recall, expires.
//
// Nothing is stored. A restarted group recalls the lease of each recorded mount, and a mount gives
// up all its change leases at each new client ID in any group. spec/change_leases.pml is the model.

#include "state/model/compound.h"

namespace rangefs {

/// Whether `holder` must learn of the compound's change of its file's data.
[[nodiscard]] bool is_change_reported(const Compound& compound, const Holder& holder,
                                      bool may_resize);

/// Call at the start, once `server.absent_clients` and `server.grace_end` are set.
void inherit_change_leases(ServerState& server);

/// Call before the compound changes the data of `file`, whose mutex must be held. Recalls the
/// leases that forbid that, and returns kOk once none remains.
Status wait_for_change_leases(Compound& compound, FileState& file, bool may_resize);

// The next two functions require `client.mutex`.

/// The kSequenceHasChangeLease and kSequenceHasNoNotice bits.
uint32_t get_change_lease_flags(const ServerState& server, const Client& client);
/// Call for each LIST_CHANGED_FILES. Grants the lease if the client has acknowledged all changes,
/// and there has been no recent one.
void grant_change_lease(const ServerState& server, Client& client);

// No mutex may be held for the functions below.

/// Does nothing if that recall has ended.
void end_lease_recall(EventContext& context, uint64_t recall_id);
/// For another group's notice.
void apply_lease_notice(ServerState& server, const LeaseNotice& notice);

}  // namespace rangefs

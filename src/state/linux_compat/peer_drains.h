#pragma once

// In a cluster, a Linux client's lock can guard changes in any replica group. It passes on only
// after each other group in which its host has a row has drained it (host_drains.h). These are this
// group's requests for that; the cluster's DrainExchange carries them. A host has one published
// request at a time.
//
// The root group knows which groups those are, because another group gives a host no filehandle
// before it has *registered* the host there.
//
// Any mutex other than that of the records may be held.

#include "state/model/server_state.h"

namespace rangefs {

/// Asks for a drain of the changes that the host has begun by now. Returns the request's ID, which
/// differs from those of other groups and server instances, or 0 outside a cluster.
uint64_t request_peer_drain(KernelClientRecords& records, const Client& client);

[[nodiscard]] bool is_peer_drain_confirmed(KernelClientRecords& records, uint64_t fence_id,
                                           uint64_t request_id);

/// Whether the host may use this group yet.
[[nodiscard]] bool is_host_registered(KernelClientRecords& records, uint64_t fence_id);

// As the methods of NfsServer.
std::vector<DrainRequest> list_peer_drains(KernelClientRecords& records);
void confirm_peer_drain(KernelClientRecords& records, const DrainRequest& request);
std::vector<uint64_t> list_hosts(KernelClientRecords& records);
void confirm_hosts(KernelClientRecords& records, std::span<const uint64_t> fence_ids);

}  // namespace rangefs

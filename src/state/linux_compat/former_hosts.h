#pragma once

// A restored store lacks the latest lock users. In a cluster their locks can guard changes in other
// groups, which they still reach. Those groups therefore name the *former hosts*, which may have
// used this group. Each that has not returned by the end of the grace period is fenced by its IDs.
// When it returns, that becomes the fence of a lock user (lock_users.h).
//
// Each function requires the mutex of `records`.

#include "state/model/server_state.h"

namespace rangefs {

/// Call after `load_fences`.
void load_former_hosts(ServerState& server, bool is_restored);

/// Call at the end of the grace period for unknown clients. Returns false until every replica group
/// has confirmed the fences.
[[nodiscard]] bool fence_former_hosts(ServerState& server);

/// Call when a mount from before the start has completed its reclaims, after its own fence is set.
void record_host_return(ServerState& server, const Client& client);

[[nodiscard]] bool is_fenced_former_host(const KernelClientRecords& records, const Client& client);

/// Returns false unless a former host has that fence.
bool clear_former_host_fence(ServerState& server, uint64_t fence_id);

// As the methods of NfsServer.
[[nodiscard]] bool needs_former_hosts(const KernelClientRecords& records);
void set_former_hosts(KernelClientRecords& records, std::span<const uint64_t> fence_ids);
void restore_fences(ServerState& server, std::span<const uint64_t> fence_ids);

}  // namespace rangefs

#pragma once

// Limits on the stateids and locks of one client, and on the estimated memory of those of all the
// clients of one host. `is_transfer` is true for a reclaim, a delegation return or an unlock.

#include "state/model/server_state.h"

namespace rangefs {

inline constexpr int64_t kEstimatedLockBytes = 128;

/// For a stateid or a queued lock request. An index has a second copy of `owner`.
constexpr int64_t estimate_state_bytes(std::string_view owner) {
  return 320 + 2 * std::ssize(owner);
}

/// Returns a new version for the client and counts it against the limits.
StateVersion allocate_stateid(Client& client, std::string_view owner = {});
/// `owner` is the one that `allocate_stateid` got.
void release_stateid(Client& client, std::string_view owner = {});

/// Whether the client's host may add state. From half of the limit on, this also schedules the
/// revocation of that host's expired clients.
bool has_host_capacity(ServerState& server, const Client& client, bool is_transfer);

/// Delegated ranges have a limit of their own, so that they never make an open or a lock fail.
bool has_extent_capacity(const Client& client, bool is_transfer);

/// These fail with kNoSpc if the client may not have one more.
Status check_stateid_limit(ServerState& server, const Client& client, bool is_transfer);
Status check_lock_limit(ServerState& server, const Client& client, bool is_transfer);

}  // namespace rangefs

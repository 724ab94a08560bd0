#pragma once

// The server's locks and their stateids. Every function requires the file's mutex.

#include "state/session/state_limits.h"

namespace rangefs {

/// The lock stateid of an owner under `open`, with its seqid advanced if it existed. `owner_id` is
/// the result of `find_owner_id`.
LockState& update_lock_state(FileState& file, Holder& holder, OpenState& open,
                             std::string_view owner_name, OwnerId owner_id);

/// Runs `change` on the lock table and keeps the lock counts of `client` and the server.
void change_locks(ServerState& server, FileState& file, Client& client, auto change) {
  const size_t previous_count = file.locks.get_lock_count();
  change(file.locks);
  const auto difference = static_cast<int64_t>(file.locks.get_lock_count() - previous_count);
  client.lock_count += difference;
  client.host_usage->state_bytes += difference * kEstimatedLockBytes;
  server.statistics.add(&ServerStatistics::locks, difference);
}

}  // namespace rangefs

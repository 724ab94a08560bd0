#pragma once

// A live restore rewrites a file in place, and marks it durably from before its first change until
// after its last. Only a restore can lock a marked file, and nobody gets a delegation of it. So a
// program that locks never sees a mixture of two versions, even after a crash of either process.

#include "state/model/server_state.h"

namespace rangefs {

/// The store logs the change before any later write. No mutex may be held.
void set_restore_mark(ServerState& server, FileId file_id, bool is_marked);

/// The marked files that have a name. Erases the marks of deleted ones. No mutex may be held.
std::vector<FileId> list_restore_marks(ServerState& server);

/// Returns false if `record` is of another kind.
bool load_restore_mark(ServerState& server, const ClientRecord& record);

/// A client that imitates the name gains only a lock on a file that it may open anyway.
inline bool is_refused_by_restore_mark(const FileState& file, const Client& client) {
  return file.has_restore_mark && !client.name.owner.starts_with(kRestoreClientName);
}

}  // namespace rangefs

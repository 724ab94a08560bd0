#pragma once

// A live restore rewrites files in place, and marks them durably from before its first change until
// after its last. Only a restore can lock or read a marked file, and nobody gets a delegation of
// it. So no program sees a mixture of two versions, even after a crash of either process.

#include "state/model/compound.h"

namespace rangefs {

/// The store logs the change before any later write. No mutex may be held.
/// Changes nothing, and returns false, unless the restore that has a lock of the file has
/// `client_name`. An empty one requires that no connected restore with a lease has a lock.
bool set_restore_mark(ServerState& server, FileId file_id, bool is_marked,
                      std::string_view client_name = {});

/// The marked files that have a name. Erases the marks of deleted ones. No mutex may be held.
std::vector<FileId> list_restore_marks(ServerState& server);

void load_restore_marks(ServerState& server);

/// Any client can choose its name, so the caller must also be root.
inline bool is_restore_call(const Compound& compound) {
  return compound.caller.uid == 0 &&
         compound.get_client().name.owner.starts_with(kRestoreClientName);
}

inline bool is_refused_by_restore_mark(const Compound& compound, const FileState& file) {
  return file.has_restore_mark && !is_restore_call(compound);
}

/// For a READ of a marked file: kDelay while a restore with a lease has it locked, and kIo
/// afterwards. Requires the file's mutex.
Status check_restore_mark_for_read(const Compound& compound, const FileState& file);

}  // namespace rangefs

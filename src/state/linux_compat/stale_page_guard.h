#pragma once

// Under a write delegation, Linux extends each write to its whole page, and it returns the
// delegation without flushing. The later flush then carries stale bytes from beside the locked
// range, which another client may have locked and written since.
//
// Until the former holder has flushed, the server therefore keeps a durable hash of the previous
// contents of each extent that another client overwrites. A whole-page WRITE that would restore
// exactly those contents skips the extent. Past the limit on extents, the server keeps only the
// range in which it has lost track, and refuses what may be a stale page there. See
// journal/design/state/kernel-client.md.
//
// Every function requires the file's mutex.

#include "state/model/compound.h"

namespace rangefs {

/// The bytes from `offset` up to, but not including, `end`.
struct ByteSpan {
  uint64_t offset = 0;
  uint64_t end = 0;
};

/// Call at DELEGRETURN. Does nothing if `holder` has no locks or its client writes through.
void start_stale_page_guard(Compound& compound, FileState& file, const Holder& holder);

/// Call for each LOCK and LOCKU of `owner_id`. Ends the guard when its last owner has flushed.
void record_lock_request(Compound& compound, FileState& file, OwnerId owner_id, bool is_reclaim);

/// Ends the file's guard if it is for the client with this recovery record. Returns the position
/// to wait for, or 0.
LogPosition end_stale_page_guard(ServerState& server, FileState& file, uint64_t client_record_id);

/// Call before a WRITE. Returns the parts of `data` to store, as file offsets. `lock` is the
/// request's lock state, if it has one. Fails with kSuspended while it reads from the disk.
/// Precondition: the file has a guard, and `data` is not empty.
NfsResult<std::vector<ByteSpan>> guard_write(Compound& compound, FileState& file,
                                             const LockState* lock, uint64_t offset,
                                             std::string_view data);

/// Call before the file's size is set. Returns kSuspended while it reads from the disk.
Status guard_truncation(Compound& compound, FileState& file, uint64_t old_size, uint64_t new_size);

/// Call before `span` becomes a hole. Returns kSuspended while it reads from the disk.
Status guard_deallocation(Compound& compound, FileState& file, ByteSpan span);

/// Call when the compound's client has read or written `span`. It has no stale copy of it then.
void erase_extents(Compound& compound, FileState& file, ByteSpan span);

/// Whether the client with this recovery record may hold state on the file.
using RecordedFilePredicate = std::function<bool(uint64_t client_record_id, FileId file_id)>;

/// Restores the guards, and erases the rows of those that have ended. No mutex may be held.
void load_stale_page_guards(ServerState& server, const RecordedFilePredicate& is_recorded);

}  // namespace rangefs

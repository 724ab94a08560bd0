#pragma once

// A file is in grace while it has a reference. A reference with bounds blocks only the requests
// that conflict with them. Every function requires the file's mutex.

#include "state/model/file_waits.h"

namespace rangefs {

/// What a request does, as far as reclaim bounds are concerned.
struct GraceUse {
  enum class Kind : uint8_t {
    kOpen,  ///< Without a share reservation or a truncation.
    kRead,
    kLock,
    kWrite,
    kOther,  ///< Conflicts with any open.
  };

  Kind kind = Kind::kOther;
  LockRange range;
  bool reaches_end_of_file = false;  ///< For a read or a write.
};

void add_grace_reference(ServerState& server, FileState& file, const ReclaimBounds& bounds = {});
/// The same at the start, before any file has state. It leaves the allocation of that state to the
/// event loops, so that a new primary serves sooner. Takes no file's mutex.
void add_initial_grace_reference(ServerState& server, FileId file_id, const ReclaimBounds& bounds);
/// `bounds` are those with which the reference was added.
void release_grace_reference(EventContext& context, FileState& file,
                             const ReclaimBounds& bounds = {});

/// Whether a client that has not finished its reclaim may hold state that conflicts with `use`.
bool is_blocked_by_grace(const FileState& file, const GraceUse& use);

/// Whether any byte may be in use by such a client, or be changed by its resends.
bool is_whole_file_in_grace(const FileState& file);

/// Whether such a client is a mount whose kernel may have cached what a write would change.
bool may_have_unreported_cache(const FileState& file, bool may_resize);

}  // namespace rangefs

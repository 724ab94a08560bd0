#pragma once

// Kernel features that libfuse 3.14 has no working switch for. See journal/mount-dispatch.md.

#include <fuse_lowlevel.h>

namespace rangefs::mount {

/// Lets the kernel send concurrent lookups in one directory. libfuse accepts
/// FUSE_CAP_PARALLEL_DIROPS but omits it from its INIT reply, so the reply is amended as it is
/// written. Call after mounting and before the first request. One session per process.
void enable_parallel_lookups(fuse_session* session);

/// Replies to OPEN, or to CREATE if `entry` is not null. The file bypasses the page cache, which
/// locking would neither flush nor invalidate. Writes within its size do not exclude each other.
void reply_open(fuse_req_t request, uint64_t file_handle, const fuse_entry_param* entry);

}  // namespace rangefs::mount

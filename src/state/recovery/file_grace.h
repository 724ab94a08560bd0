#pragma once

// A file is in grace while it has a reference. Both functions require the file's mutex.

#include "state/model/file_waits.h"

namespace rangefs {

inline void add_grace_reference(ServerState& server, FileState& file) {
  if (file.grace_count++ == 0) server.statistics.add(&ServerStatistics::files_in_grace);
}

inline void release_grace_reference(EventContext& context, FileState& file) {
  if (--file.grace_count == 0) context.server.statistics.add(&ServerStatistics::files_in_grace, -1);
  if (file.grace_count == file.resend_grace_count) wake_parked_compounds(context, file);
}

}  // namespace rangefs

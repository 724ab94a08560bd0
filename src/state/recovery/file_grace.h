#pragma once

// A file is in grace while it has a reference. Both functions require the file's mutex.

#include "state/model/file_waits.h"

namespace rangefs {

inline void add_grace_reference(ServerState& server, FileState& file) {
  if (file.grace_count++ == 0) server.statistics.add(&ServerStatistics::files_in_grace);
}

inline void release_grace_reference(EventContext& context, FileState& file) {
  if (--file.grace_count > 0) return;
  context.server.statistics.add(&ServerStatistics::files_in_grace, -1);
  wake_parked_compounds(context, file);
}

}  // namespace rangefs

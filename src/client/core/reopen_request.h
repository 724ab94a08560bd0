#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// Opens `file` again by its filehandle, with its cache dropped, once reclaim is complete. For a
/// file without locks and writes whose reclaim was refused. Its other requests are deferred
/// meanwhile, and the file is lost if the new one fails.
void reopen_file(CoreState& core, FileState& file);

}  // namespace rangefs::client

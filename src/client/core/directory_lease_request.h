#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// See `Client::lease_directory_async`.
void lease_directory(CoreState& core, const Handle& directory, const Caller& caller,
                     Callback<DirectoryLease> callback);

}  // namespace rangefs::client

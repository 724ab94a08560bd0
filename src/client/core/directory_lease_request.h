#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

/// See `Client::lookup_and_lease_async`.
void lookup_and_lease(CoreState& core, Location location, RecallCursor cursor, const Caller& caller,
                      Callback<LeasedNode> callback);

/// See `Client::lease_entries_async`.
void lease_entries(CoreState& core, const Handle& directory, std::vector<std::string> names,
                   const Caller& caller, Callback<LeasedEntries> callback);

/// Executes CB_RECALL_DIRECTORY.
nfs::Status recall_directory(CoreState& core, XdrReader& arguments, XdrWriter& result);

}  // namespace rangefs::client

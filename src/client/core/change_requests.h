#pragma once

// The requests for the changed files of wire/change_types.h.

#include "client/model/file_state.h"

namespace rangefs::client {

void list_changed_files(CoreState& core, Timeout timeout, Callback<ChangedFiles> callback);

void acknowledge_changes(CoreState& core, uint64_t serial, Callback<void> callback);

void watch_data(CoreState& core, const OpenReference& open, Callback<void> callback);

}  // namespace rangefs::client

#pragma once

#include "client/model/file_state.h"

namespace rangefs::client {

void open_file(CoreState& core, RequestId id, Location location, const OpenOptions& options,
               Callback<OpenReference> callback);

/// The open-owner of the FileState with `serial`.
[[nodiscard]] std::string format_open_owner(uint64_t serial);

}  // namespace rangefs::client

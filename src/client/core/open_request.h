#pragma once

#include "client/fencing/write_fence.h"
#include "client/model/file_state.h"

namespace rangefs::client {

/// `stamp` is set if the call began earlier, as before a referral.
void open_file(CoreState& core, RequestId id, Location location, const OpenOptions& options,
               Callback<OpenReference> callback, std::optional<FenceStamp> stamp = std::nullopt);

/// The open-owner of the FileState with `serial`.
[[nodiscard]] std::string format_open_owner(uint64_t serial);

}  // namespace rangefs::client

#pragma once

#include "rangefs/error.h"
#include "rangefs/types.h"

namespace rangefs::client {

/// Unless `mode` is set, sets it and `umask` to what open(2) or mkdir(2) would use for a new node
/// of `type` in the calling thread. Fails if its umask cannot be read.
[[nodiscard]] Result<void> resolve_mode(FileType type, std::optional<uint32_t>& mode,
                                        uint32_t& umask);

}  // namespace rangefs::client

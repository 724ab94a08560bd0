#pragma once

#include "rangefs/error.h"
#include "rangefs/types.h"

namespace rangefs::client {

/// The mode of a new node of `type`: `mode` if it is set, and otherwise what open(2) or mkdir(2)
/// would give it under the calling thread's umask. Fails if that cannot be read.
[[nodiscard]] Result<uint32_t> resolve_mode(std::optional<uint32_t> mode, FileType type);

}  // namespace rangefs::client

#pragma once

#include "posix/platform/system_call.h"

namespace rangefs::posix {

/// Whether `call` resolves a path and changes nothing. False for an unknown call.
[[nodiscard]] bool is_read_only_call(const SystemCall& call);

}  // namespace rangefs::posix

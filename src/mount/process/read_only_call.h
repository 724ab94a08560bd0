#pragma once

#include "mount/process/system_call.h"

namespace rangefs::mount {

/// Whether `call` resolves a path and changes nothing. False for an unknown call.
[[nodiscard]] bool is_read_only_call(const SystemCall& call);

}  // namespace rangefs::mount

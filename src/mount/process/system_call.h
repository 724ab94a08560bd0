#pragma once

#include <sys/types.h>

#include "mount/process/posix_names.h"
#include "posix/platform/system_call.h"

namespace rangefs::mount {

/// The call in which the thread waits. Its number is kUnknown if this process may not trace the
/// thread, or if that is a worker of io_uring.
[[nodiscard]] SystemCall read_system_call(pid_t thread_id);

}  // namespace rangefs::mount

#pragma once

#include <sys/types.h>

namespace rangefs::mount {

/// Whether the thread waits in a call that resolves a path and changes nothing, such as `stat` or a
/// read-only `open`. False if this process may not trace the thread.
[[nodiscard]] bool is_in_read_only_call(pid_t thread_id);

}  // namespace rangefs::mount

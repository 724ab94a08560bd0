#pragma once

// Queries of /proc/THREAD_ID/status. A thread that has exited has no groups and no signals.

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace rangefs::mount {

/// The supplementary groups. fuse_req_getgroups of libfuse 3.14 reads past its buffer.
[[nodiscard]] std::vector<uint32_t> read_groups(pid_t thread_id);

/// Whether a signal is pending for the thread that will terminate its process on delivery.
[[nodiscard]] bool has_fatal_signal(pid_t thread_id);

}  // namespace rangefs::mount

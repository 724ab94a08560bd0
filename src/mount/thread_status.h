#pragma once

// Queries of /proc/THREAD_ID, for what a FUSE request does not say about its caller. A thread that
// has exited has no groups and no signals.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace rangefs::mount {

struct ThreadIdentity {
  pid_t process_id = 0;
  std::vector<uint32_t> groups;  ///< The supplementary groups.
};

/// fuse_req_getgroups of libfuse 3.14 reads past its buffer.
[[nodiscard]] ThreadIdentity read_identity(pid_t thread_id);

/// Whether a signal is pending for the thread that will terminate its process on delivery.
[[nodiscard]] bool has_fatal_signal(pid_t thread_id);

/// False during exit, and while execve closes descriptors. The functions below would wait for that
/// execve to end.
[[nodiscard]] bool has_mapped_program(pid_t thread_id);

/// The RWF_* flags of the pwritev2 call in which the thread waits; 0 for any other system call, or
/// if this process may not trace the thread.
[[nodiscard]] int read_write_flags(pid_t thread_id);

/// Whether the thread waits in a rename call; false if this process may not trace it.
[[nodiscard]] bool is_renaming(pid_t thread_id);

/// The inode numbers of the shared mappings of the thread's process; no value if they are hidden.
/// Can wait for a page fault of that process.
[[nodiscard]] std::optional<std::vector<ino_t>> list_shared_mappings(pid_t thread_id);

/// Makes the kernel request the size of the file with `inode_number`, through a descriptor or a
/// mapping of the thread. Returns true once the kernel has taken it, and false if neither is
/// visible.
[[nodiscard]] bool refresh_file_size(pid_t thread_id, ino_t inode_number);

}  // namespace rangefs::mount

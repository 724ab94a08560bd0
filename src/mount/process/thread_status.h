#pragma once

// Queries of /proc/THREAD_ID, for what a FUSE request does not say about its caller. A thread that
// has exited has no groups and no signals.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"

namespace rangefs::mount {

/// Whether a signal is pending for the thread that will terminate its process on delivery.
[[nodiscard]] bool has_fatal_signal(pid_t thread_id);

/// False during exit, and while execve closes descriptors. The functions below would wait for that
/// execve to end. True if /proc hides the thread.
[[nodiscard]] bool has_mapped_program(pid_t thread_id);

struct WriteCall {
  bool is_append = false;
  uint64_t size = 0;          ///< Of all the buffers of an append, or 0 if that is unknown.
  bool needs_memory = false;  ///< The other members are unknown without `may_read_memory`.
};

/// The call behind the thread's write at `offset`, through a descriptor that has O_APPEND if
/// `is_append_mode`. No value for io_uring, or if this process may not trace the thread.
/// Access to a process's memory can wait for a request to this mount.
[[nodiscard]] std::optional<WriteCall> read_write_call(pid_t thread_id, uint64_t offset,
                                                       bool is_append_mode, bool may_read_memory);

/// The thread waits in a read of the file `inode_number`, which has returned `data` for `offset`.
/// Stores the parts of `data` whose destination is in a shared mapping of one of `mapped_numbers`.
/// Returns false if that fails. Does nothing if this process may not trace the thread. Accesses the
/// process's memory.
[[nodiscard]] bool fill_mapped_buffers(pid_t thread_id, ino_t inode_number, uint64_t offset,
                                       std::string_view data,
                                       const std::vector<ino_t>& mapped_numbers);

/// An upper bound on the time at which the thread was created.
[[nodiscard]] TimePoint read_start_time(pid_t thread_id);

/// The CPU on which the thread runs, or ran last. Takes no lock, not even the allocator's.
[[nodiscard]] std::optional<int> read_last_cpu(pid_t thread_id);

struct OpenCall {
  std::string path;
  int flags = 0;
};

/// No value unless the thread waits in `open` or `openat`, and this process may trace it.
/// Accesses the process's memory, unlike `is_opening`.
[[nodiscard]] std::optional<OpenCall> read_open_call(pid_t thread_id);
[[nodiscard]] bool is_opening(pid_t thread_id);
/// `read_call_hash`, or no value if the call is known to send no OPEN for an existing regular file.
[[nodiscard]] std::optional<size_t> read_possible_open_hash(pid_t thread_id);
/// Whether the thread waits in an `open` or `openat` for which that has returned `call_hash`.
[[nodiscard]] bool is_in_open_call(pid_t thread_id, size_t call_hash);

/// A hash of the number and arguments of the call in which the thread waits; a constant if this
/// process may not trace it.
[[nodiscard]] size_t read_call_hash(pid_t thread_id);

/// Whether the thread waits in a rename call; false if this process may not trace it.
[[nodiscard]] bool is_renaming(pid_t thread_id);
/// The same for a link call.
[[nodiscard]] bool is_linking(pid_t thread_id);
/// The same for ftruncate.
[[nodiscard]] bool is_truncating(pid_t thread_id);
/// The same for sendfile, splice and copy_file_range.
[[nodiscard]] bool is_splicing(pid_t thread_id);
/// Like `is_linking`, but also true if this process may not trace the thread.
[[nodiscard]] bool may_be_linking(pid_t thread_id);
/// The same for the getxattr and listxattr calls.
[[nodiscard]] bool may_read_extended_attributes(pid_t thread_id);
/// Like `is_renaming`, for a rename, link or unlink call.
[[nodiscard]] bool is_changing_name(pid_t thread_id);

/// Whether the thread's pending request is the kernel's check that it may search a directory of a
/// path. False if this process may not trace the thread, or lacks CAP_SYS_ADMIN.
[[nodiscard]] bool is_checking_search(pid_t thread_id);
/// The same for the LOOKUP of the name that a mkdir, mknod, symlink or link is to create.
[[nodiscard]] bool is_looking_up_new_name(pid_t thread_id);

/// The inode numbers of the shared mappings of the thread's process; no value if they are hidden.
/// Can wait for a page fault of that process.
[[nodiscard]] std::optional<std::vector<ino_t>> list_shared_mappings(pid_t thread_id);

/// Those of `inode_numbers` of which the thread has a descriptor or a mapping; all if /proc hides
/// any.
[[nodiscard]] std::set<ino_t> find_used_files(pid_t thread_id,
                                              const std::set<ino_t>& inode_numbers);

/// Makes the kernel request the size of the file with `inode_number`, through a descriptor or a
/// mapping of the thread. Returns true once the kernel has taken it, and false if neither is
/// visible.
[[nodiscard]] bool refresh_file_size(pid_t thread_id, ino_t inode_number);

}  // namespace rangefs::mount

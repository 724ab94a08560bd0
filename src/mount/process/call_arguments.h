#pragma once

// What a FUSE request does not say about its lock call or path. The thread must be waiting for a
// reply. If this process may not trace it, the `may_` functions return true, and the others false.

#include <sys/types.h>

#include <string>

namespace rangefs::mount {

/// Whether the thread waits in F_SETLK or F_SETLKW.
[[nodiscard]] bool is_requesting_posix_lock(pid_t thread_id);
/// Whether it does so through a descriptor that no longer refers to `inode_number`.
[[nodiscard]] bool may_lock_closed_descriptor(pid_t thread_id, ino_t inode_number);

/// Whether its call adds, removes or renames an entry called `name`. The kernel does not repeat
/// that LOOKUP after ESTALE. Accesses the process's memory.
[[nodiscard]] bool is_changing_entry(pid_t thread_id, const std::string& name);
/// Whether the kernel restarts its call after ESTALE from the LOOKUP of `name`. Accesses the
/// process's memory.
[[nodiscard]] bool repeats_stale_lookup(pid_t thread_id, const std::string& name);
/// The thread is in a link call. Whether its new name differs from `name` in the directory with
/// `directory_number`. Accesses the process's memory, and can wait for requests to this mount.
[[nodiscard]] bool is_link_source(pid_t thread_id, ino_t directory_number, const std::string& name);

/// A name that a LOOKUP has resolved.
struct EntryName {
  ino_t directory_number = 0;
  std::string directory_name;  ///< Empty for the mount's root.
  std::string name;
};
/// For a thread whose pending LOOKUP of `entry` has followed one of another entry, `previous`.
/// Whether they are the target and the source of one rename call. Has the costs of
/// `is_link_source`.
[[nodiscard]] bool is_rename_target(pid_t thread_id, const EntryName& entry,
                                    const EntryName& previous);

}  // namespace rangefs::mount

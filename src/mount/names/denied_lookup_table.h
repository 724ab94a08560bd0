#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <mutex>

#include "mount/process/system_call.h"

namespace rangefs::mount {

/// If the LOOKUP of a known directory fails with EACCES, Linux 6.12 drops its entry for all
/// processes: `getcwd` fails below it, and mounts there are detached. So the mount answers with the
/// known entry, and gives the error to the GETATTR that follows in the same system call.
/// Thread-safe.
class DeniedLookupTable {
 public:
  /// Whether the kernel needs the attributes of each directory that the path of `call` names.
  [[nodiscard]] static bool needs_attributes(const SystemCall& call);

  /// Call before the reply to the LOOKUP, after which the kernel must have no valid attributes.
  void add_denial(pid_t thread_id, fuse_ino_t directory, const SystemCall& call);
  /// For a GETATTR. True means that it must fail with EACCES.
  [[nodiscard]] bool take_denial(pid_t thread_id, fuse_ino_t directory);
  /// If true, the kernel must not cache the attributes of `directory`.
  [[nodiscard]] bool has_denial(fuse_ino_t directory);

 private:
  struct Denial {
    fuse_ino_t directory = 0;
    SystemCall call;
  };

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Denial> denial_by_thread_id_;
};

}  // namespace rangefs::mount

#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace rangefs::client {

/// One thread of a process, as /proc shows it.
struct ThreadState {
  pid_t thread_id = 0;
  /// It waits, without a timeout, for another thread of its process: for a mutex, a condition or a
  /// join. False too if this process may not trace it.
  bool awaits_sibling = false;
  uint64_t switch_count = 0;  ///< Changes whenever it has run.
};

/// Empty if the process has exited. May block while the process executes a new program.
[[nodiscard]] std::vector<ThreadState> read_thread_states(pid_t process_id);

}  // namespace rangefs::client

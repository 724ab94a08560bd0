#pragma once

#include <sys/types.h>

#include <memory>
#include <set>

#include "base/time.h"
#include "posix/platform/system_call.h"

namespace rangefs::posix {

/// The caller of a request. An ID is 0 if it is unknown.
struct Thread {
  pid_t process_id = 0;
  pid_t thread_id = 0;
};

/// Refers to one process, even if its ID is reused.
class ProcessWatch {
 public:
  virtual ~ProcessWatch() = default;

  [[nodiscard]] virtual bool has_exited() const = 0;
  /// Meaningful only until `has_exited`.
  [[nodiscard]] virtual bool has_thread(pid_t thread_id) const = 0;
};

/// What a request does not say about its caller. Thread-safe.
class ProcessInspector {
 public:
  virtual ~ProcessInspector() = default;

  /// `thread_id` itself if the thread is hidden. Unless `is_exact`, the result can be 1 s old.
  [[nodiscard]] virtual pid_t get_process_id(pid_t thread_id, bool is_exact) = 0;
  /// Whether the thread belongs to the mount's own process.
  [[nodiscard]] virtual bool is_own_thread(pid_t thread_id) = 0;
  [[nodiscard]] virtual bool has_thread_exited(pid_t thread_id) = 0;
  /// Null if there is no such process.
  [[nodiscard]] virtual std::unique_ptr<ProcessWatch> watch_process(pid_t process_id) = 0;
  /// An upper bound on the time at which the thread was created.
  [[nodiscard]] virtual TimePoint read_start_time(pid_t thread_id) = 0;

  /// The call in which the thread waits for a reply. Unknown if the mount may not trace it.
  [[nodiscard]] virtual SystemCall read_system_call(pid_t thread_id) = 0;
  /// Whether that call is known to be F_SETLK or F_SETLKW.
  [[nodiscard]] virtual bool is_requesting_posix_lock(pid_t thread_id) = 0;
  /// Those of `inode_numbers` of which the thread may have a descriptor or a mapping. Must be a
  /// task in the queue from `get_process_queue_id`.
  [[nodiscard]] virtual std::set<ino_t> find_used_files(pid_t thread_id,
                                                        const std::set<ino_t>& inode_numbers) = 0;
};

}  // namespace rangefs::posix

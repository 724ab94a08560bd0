#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <functional>
#include <mutex>

#include "base/time.h"

namespace rangefs::mount {

/// The kernel keeps a directory locked during an UNLINK, RENAME or LINK, so one that waited for its
/// file would block every other name. The mount fails it with ESTALE instead, which makes the
/// kernel restart the system call once. The wait then takes place in the new path resolution's
/// GETATTR of the directory, when the thread holds no lock. Thread-safe.
class RestartedCallTable {
 public:
  struct Call {
    pid_t thread_id = 0;
    fuse_ino_t directory = 0;
    std::string name;  ///< Empty if the call was restarted before it named its entry.
    bool operator==(const Call&) const = default;
  };
  /// Calls its argument when the change is unlikely to wait.
  using Wait = std::function<void(std::function<void()>)>;

  /// Call before the ESTALE reply.
  void add_call(const Call& call, Wait wait);
  /// Returns whether `call` has been restarted, and forgets its thread's restart.
  [[nodiscard]] bool remove_call(const Call& call);
  /// Whether the thread's call has been restarted, and its wait taken.
  [[nodiscard]] bool has_waited(pid_t thread_id);
  /// For a GETATTR. Returns an empty function unless the thread must wait now.
  [[nodiscard]] Wait take_wait(pid_t thread_id, fuse_ino_t directory);
  /// If true, the kernel must not cache the attributes of `directory`.
  [[nodiscard]] bool is_awaiting_getattr(fuse_ino_t directory);

 private:
  struct Entry {
    Call call;
    Wait wait;
    TimePoint check_time;
  };

  void remove_exited_threads(TimePoint now);

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Entry> entry_by_thread_id_;
};

}  // namespace rangefs::mount

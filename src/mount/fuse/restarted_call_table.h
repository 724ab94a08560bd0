#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/time.h"

namespace rangefs::mount {

/// The kernel keeps a directory locked during an UNLINK, RENAME or LINK, so one that waited for its
/// file would block every other name. The mount fails it with ESTALE instead, which makes the
/// kernel restart the system call once. The wait then takes place in the new path resolution's
/// GETATTR of the directory, when the thread holds no lock.
///
/// A second ESTALE would reach the program, and the repeated path can lead anywhere. So a thread is
/// not restarted again until its call is known to have ended. Thread-safe.
class RestartedCallTable {
 public:
  struct Call {
    pid_t thread_id = 0;
    fuse_ino_t directory = 0;
    std::string existing_name;  ///< The entry whose file caused the restart. Empty for a LINK.
    bool operator==(const Call&) const = default;
  };
  /// Calls the function when the change is unlikely to wait. The token says that its thread has
  /// been killed.
  using Wait = std::function<void(const std::stop_token&, std::function<void()>)>;

  /// Call before the ESTALE reply. `call_hash` is for a system call whose end no request shows.
  void add_call(const Call& call, Wait wait, std::optional<size_t> call_hash = std::nullopt);
  /// For the rename of `target.thread_id`, whose target directory another client has moved away.
  /// Call after `add_call`.
  void set_moved_target(const Call& target);
  [[nodiscard]] bool is_moved_target(const Call& lookup);
  /// For the request that ends a call. Returns whether that call has been restarted.
  bool remove_call(pid_t thread_id);
  /// For a LOOKUP of the call's name. An absent name ends the call, unless that was a revalidation
  /// and the next LOOKUP finds a new file. A later call sends a GETATTR of the directory first.
  void record_lookup(const Call& lookup, bool is_absent);
  [[nodiscard]] bool has_call(const Call& call);
  /// Whether ESTALE from this LOOKUP would belong to the call's first attempt, in which the kernel
  /// repeats a failed revalidation as a new LOOKUP.
  [[nodiscard]] bool may_restart_at(const Call& lookup);
  /// For a GETATTR. Returns an empty function unless the thread must wait now.
  [[nodiscard]] Wait take_wait(pid_t thread_id, fuse_ino_t directory);
  /// If true, the kernel must not cache the attributes of `directory`.
  [[nodiscard]] bool is_awaiting_getattr(fuse_ino_t directory);

 private:
  struct Entry {
    Call call;
    Wait wait;
    TimePoint check_time;
    std::optional<size_t> call_hash;  ///< From `read_call_hash`.
    std::optional<Call> moved_target = {};
    bool is_absent = false;  ///< At the latest LOOKUP.
  };

  void remove_exited_threads(TimePoint now);

  std::atomic<bool> is_empty_ = true;
  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Entry> entry_by_thread_id_;
};

}  // namespace rangefs::mount

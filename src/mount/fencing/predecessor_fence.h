#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <thread>

#include "base/unique_fd.h"
#include "mount/process/process_tree.h"

namespace rangefs::mount {

/// Stores a mount's `device` in an extended attribute of the `directory` that it covers. Does
/// nothing if that directory is read-only or has no such attributes. No `device` removes it.
void record_mount_device(const UniqueFd& directory, std::optional<dev_t> device);
/// A descriptor of the last mount that covered `directory`, if that has ended while a process still
/// has one of its files open.
[[nodiscard]] UniqueFd open_unmounted_predecessor(const UniqueFd& directory);

/// The processes that may depend on a lock of an ended mount at the same mountpoint. Its record of
/// the lock holders is gone, so these are all that still have one of its files open, and their
/// descendants. Thread-safe.
class PredecessorFence {
 public:
  /// `root` is a descriptor of the ended mount, which keeps its device number from being reused.
  explicit PredecessorFence(UniqueFd root);

  /// Can wait for `timeout` for each ancestor, and then returns true.
  [[nodiscard]] bool is_fenced(pid_t thread_id, Duration timeout);
  /// No value once the fence has ended.
  [[nodiscard]] std::optional<dev_t> get_device() const {
    return has_ended_ ? std::nullopt : std::optional{device_};
  }

 private:
  /// Ends the fence, and the cost of its checks, once no process has a file of the ended mount.
  void await_last_close(const std::stop_token& stop_token);

  const UniqueFd root_;
  const dev_t device_;
  std::atomic<bool> has_ended_ = false;
  std::mutex mutex_;
  /// The IDs and start times of processes that are not fenced, and so cannot come to be.
  std::set<std::pair<pid_t, TimePoint>> cleared_processes_;
  std::jthread thread_;
};

}  // namespace rangefs::mount

#pragma once

// A server that starts takes its data directory from an offline backup. Each announces itself with
// a shared lock on one byte of the directory, and then tests for the other's.

#include <filesystem>
#include <functional>
#include <thread>

#include "base/unique_fd.h"

namespace rangefs {

/// For a server, before it opens its store. Waits until an offline backup has ended. No other one
/// starts while the result is open.
UniqueFd preempt_offline_backup(const std::filesystem::path& data_directory);

/// For a backup, from before it opens the store until after it has closed it.
class ServerStartWatcher {
 public:
  /// `exit_process` runs on another thread when a server starts.
  ServerStartWatcher(const std::filesystem::path& data_directory,
                     std::function<void()> exit_process);

  /// If so, the store must not be opened.
  [[nodiscard]] bool was_server_running() const { return !thread_.joinable(); }

 private:
  UniqueFd directory_;
  std::jthread thread_;
};

}  // namespace rangefs

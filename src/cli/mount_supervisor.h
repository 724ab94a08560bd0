#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <thread>
#include <tl/expected.hpp>
#include <vector>

#include "base/unique_fd.h"

namespace rangefs {

struct Health;

struct MountSupervisorOptions {
  std::filesystem::path data_directory;  ///< Receives mount.lock, mount.log and mount.key.
  std::filesystem::path mountpoint;
  std::string server_address;  ///< The argument of `rangefs mount`.
  std::string mount_secret;    ///< See MountKey. Empty for a single server.
  bool allows_shared_mappings = false;
};

/// Keeps one `rangefs mount` process running. That process has its own session and outlives the
/// server, so that its programs keep their locks across a restart. The next server finds it by its
/// mountpoint's MountRecord or, until it serves, by the lock on mount.lock that it inherits.
/// Destruction ends supervision and leaves the mount running.
class MountSupervisor {
 public:
  /// Fails if the arguments of `rangefs mount` cannot name a file in `data_directory`.
  static tl::expected<void, std::string> check_data_directory(
      const std::filesystem::path& data_directory);
  /// Replaces the public keys of the servers that the mount accepts, besides its own group's.
  static tl::expected<void, std::string> write_server_keys(
      const std::filesystem::path& data_directory, const std::vector<std::string>& public_keys);

  /// Call before the server starts. Fails if `mountpoint` is not a directory, or if the previous
  /// server's mount runs at another path or cannot reach `data_directory`. Leaves a working
  /// directory in the mount.
  static tl::expected<void, std::string> prepare_mountpoint(
      const std::filesystem::path& data_directory, const std::filesystem::path& mountpoint);
  /// Whether `mountpoint` leads to a mount that has a process. That may still be connecting.
  [[nodiscard]] static bool is_mounted(const std::filesystem::path& data_directory,
                                       const std::filesystem::path& mountpoint);
  static void check_health(const std::filesystem::path& data_directory,
                           const std::filesystem::path& mountpoint, Health& health);

  /// Errors of the mount process are logged.
  static tl::expected<std::unique_ptr<MountSupervisor>, std::string> start(
      MountSupervisorOptions options);

  /// Ends supervision, then unmounts unless a program is using the mount. Returns false if it
  /// is still mounted.
  bool unmount_if_unused();

 private:
  [[nodiscard]] bool try_unmount() const;
  explicit MountSupervisor(MountSupervisorOptions options) : options_(std::move(options)) {}

  void run_supervisor(const std::stop_token& stop_token);
  void start_mount_process(int lock_file);
  void report_mount_exit(int wait_status) const;

  MountSupervisorOptions options_;
  std::vector<pid_t> child_pids_;  ///< A process can outlive the detachment of its mount.
  uintmax_t log_offset_ = 0;
  std::jthread thread_;
};

}  // namespace rangefs

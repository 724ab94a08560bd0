#pragma once

#include <optional>

#include "load/child.h"
#include "load/run_options.h"
#include "load/workload.h"

namespace rangefs::load {

/// The server and the mount that a run uses. Starts those that `options` does not name, with their
/// data and logs in the output directory. The destructor stops them and removes the data.
class Deployment {
 public:
  Deployment(const RunOptions& options, const Workload& workload);
  ~Deployment();

  void start(bool needs_server, bool needs_mount);
  void stop_mount();
  /// Sends SIGKILL, and waits for the exit.
  void kill_server();
  /// Does not wait until the server listens.
  void start_server();
  /// Throws if the server or the mount has exited by itself.
  void check_processes();

  [[nodiscard]] const std::vector<std::string>& get_addresses() const { return addresses_; }
  [[nodiscard]] std::string get_mount_directory() const;
  /// 0 if unknown or not running.
  [[nodiscard]] pid_t get_server_pid() const;
  [[nodiscard]] pid_t get_mount_pid() const { return mount_ ? mount_->get_pid() : 0; }

 private:
  void start_mount(const std::string& address);

  const RunOptions& options_;
  uint32_t lease_seconds_;
  std::vector<std::string> addresses_;
  std::string unix_address_;
  UniqueFd port_reservation_;
  std::optional<Child> server_;
  std::optional<Child> mount_;
};

}  // namespace rangefs::load

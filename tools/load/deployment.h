#pragma once

#include <map>
#include <optional>

#include "load/child.h"
#include "load/memory_cgroup.h"
#include "load/run_options.h"
#include "load/workload.h"

namespace rangefs::load {

/// The server and the mounts that a run uses. Starts those that `options` does not name, with their
/// data and logs in the output directory. The destructor stops them and removes that data.
class Deployment {
 public:
  Deployment(const RunOptions& options, const Workload& workload);
  ~Deployment();

  void start(bool needs_server, bool needs_mount);
  /// Starts a mount with its own connection on the clients' CPUs, and returns its directory.
  std::string start_private_mount();
  void stop_mounts();
  /// Writes back the file system of a server that the run started.
  void sync_data() const;
  /// Ends the set-up of snapshots: restarts the server, whose scrub is then overdue and starts.
  void restart_with_scrub();
  /// Removes the data directory from the page cache.
  void evict_data() const;
  /// Starts a full backup to /dev/null. The run does not wait for it.
  void start_backup();
  /// Sends SIGKILL, and waits for the exit.
  void kill_server();
  /// Does not wait until the server listens.
  void start_server();
  /// Throws if the server or the mount has exited by itself.
  void check_processes();

  [[nodiscard]] const std::vector<std::string>& get_addresses() const { return addresses_; }
  [[nodiscard]] std::string get_mount_directory() const;
  /// Of a server that the run started.
  [[nodiscard]] std::filesystem::path get_data_directory() const;
  /// 0 if unknown or not running.
  [[nodiscard]] pid_t get_server_pid() const;
  /// Of the shared mount.
  [[nodiscard]] pid_t get_mount_pid() const;

 private:
  void wait_for_server();
  void start_mount(const std::string& address, const std::string& directory,
                   const std::vector<int>& cpus, bool connects_to_all_groups);

  const RunOptions& options_;
  uint32_t lease_seconds_;
  bool connects_to_all_groups_;
  std::vector<std::string> addresses_;
  std::string unix_address_;
  UniqueFd port_reservation_;
  std::optional<MemoryCgroup> memory_cgroup_;
  bool defers_scrub_;
  std::optional<Child> server_;
  std::optional<Child> backup_;
  /// By directory.
  std::map<std::string, Child> mounts_;
};

}  // namespace rangefs::load

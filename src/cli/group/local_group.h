#pragma once

// Replica groups and etcd as child processes on this machine's loopback interface.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/time.h"
#include "base/unique_fd.h"

namespace rangefs {

struct LocalMember {
  std::string name;
  std::filesystem::path data_directory;
  std::string nfs_address;
  std::string monitor_address;
};

struct LocalGroup {
  std::filesystem::path config_path;
  std::vector<LocalMember> members;

  /// The members' NFS addresses, separated by commas.
  [[nodiscard]] std::string get_nfs_addresses() const;
  /// Whether a primary is serving and every member is in sync. Blocks briefly.
  [[nodiscard]] bool is_ready() const;
};

struct LocalGroupOptions {
  std::filesystem::path directory;  ///< Created if necessary. Existing data is kept.
  std::string name = "local";
  std::string root_group;  ///< Empty means `name`.
  size_t member_count = 3;
  uint16_t first_nfs_port = 0;  ///< The members use consecutive ports. 0 selects free ones.
  std::vector<std::string> serve_arguments;
  std::chrono::milliseconds primary_lease{};  ///< 0 selects the default.
};

/// Runs one etcd and any number of groups. Each process logs to a file beside its data directory,
/// and ends with the launcher or its thread. Errors are std::runtime_error. Not thread-safe.
class LocalLauncher {
 public:
  /// Starts etcd in `directory`/etcd. `program` is the rangefs executable.
  LocalLauncher(std::filesystem::path program, const std::filesystem::path& directory);
  ~LocalLauncher();

  [[nodiscard]] const std::string& get_etcd_endpoint() const { return etcd_endpoint_; }
  /// Writes the group's configuration and starts its members, without waiting for them.
  LocalGroup start_group(const LocalGroupOptions& options);
  /// Throws, with the end of its log, if a process has exited.
  void check_processes();
  /// Reports each process that has exited, and starts it again after a delay. Call it regularly.
  void restart_exited_processes();

 private:
  struct Process {
    std::vector<std::string> arguments;
    std::filesystem::path log_path;
    pid_t pid = -1;
    TimePoint restart_time;
  };

  std::string reserve_address();
  void add_process(std::vector<std::string> arguments, std::filesystem::path log_path);
  static void spawn_process(Process& process);
  static bool reap_process(Process& process);

  std::filesystem::path program_;
  std::string etcd_endpoint_;
  std::vector<UniqueFd> reserved_ports_;
  std::vector<Process> processes_;  ///< etcd is the first.
};

/// Runs etcd in `directory`, and the groups, until SIGINT or SIGTERM. When all are ready, calls
/// `on_ready` if it is set, and prints the addresses of the first. Throws std::runtime_error.
void run_local_groups(const std::filesystem::path& directory,
                      const std::vector<LocalGroupOptions>& options,
                      const std::function<void(const std::vector<LocalGroup>&)>& on_ready = {});

/// The command line of a one-member etcd. The addresses are HOST:PORT.
std::vector<std::string> make_etcd_command(const std::filesystem::path& data_directory,
                                           const std::string& client_address,
                                           const std::string& peer_address);

}  // namespace rangefs

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/unique_fd.h"
#include "support/child_process.h"
#include "support/files.h"

namespace rangefs {

/// A loopback TCP port that the kernel assigns to no other socket while this object exists. A
/// listener with SO_REUSEADDR can bind it, any number of times.
class ReservedPort {
 public:
  ReservedPort();
  [[nodiscard]] uint16_t get_port() const;
  /// "127.0.0.1:PORT".
  [[nodiscard]] std::string get_address() const;

 private:
  UniqueFd socket_;
};

struct ServerProcessOptions {
  int lease_seconds = 90;
  int thread_count = 2;
  bool squashes_root = false;
  int log_size_mib = 32;
  std::vector<std::string> extra_arguments;
  std::vector<std::string> environment;  ///< Additional NAME=VALUE entries.
};

/// `rangefs serve` on a temporary data directory. Its address is the same after each restart.
class ServerProcess {
 public:
  /// Calls `start`.
  explicit ServerProcess(ServerProcessOptions options = {});
  /// Kills the server. Prints its log if it had exited unexpectedly.
  ~ServerProcess();

  /// Starts the stopped server, and waits until it answers an RPC NULL call.
  void start();
  /// Creates the process of the next `start` now, with the current options. For a test that has
  /// files of a mount open: a new process closes its copies, which can wait for the server.
  void prepare_start();
  /// Sends SIGKILL and waits for the exit.
  void kill();
  /// Sends SIGTERM and returns the exit code.
  int terminate();
  /// Calls `kill`, then `start`.
  void restart();
  void pause() { process_->pause(); }
  void resume() { process_->resume(); }

  /// Changes apply at the next `start`.
  ServerProcessOptions& get_options() { return options_; }
  [[nodiscard]] std::string get_address() const { return port_.get_address(); }
  [[nodiscard]] uint16_t get_port() const { return port_.get_port(); }
  /// "unix:PATH".
  [[nodiscard]] std::string get_unix_address() const;
  [[nodiscard]] std::string get_data_directory() const { return directory_.get_path("data"); }
  /// The current or latest process; its output is the server's log.
  ChildProcess& get_process() { return *process_; }

 private:
  [[nodiscard]] std::vector<std::string> make_command() const;

  ServerProcessOptions options_;
  TemporaryDirectory directory_;
  ReservedPort port_;
  std::unique_ptr<ChildProcess> process_;
  std::unique_ptr<ChildProcess> prepared_process_;
  bool is_started_ = false;
};

/// Whether the server at `address` answers an RPC NULL call within `timeout`.
bool is_nfs_server_responding(const std::string& address,
                              Duration timeout = std::chrono::seconds{5});

}  // namespace rangefs

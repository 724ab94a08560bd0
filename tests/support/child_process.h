#pragma once

#include <sys/types.h>

#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/unique_fd.h"
#include "support/wait.h"

namespace rangefs {

/// A child process whose standard output and error are captured together. It receives SIGKILL on
/// destruction and when the test process dies. Not thread-safe.
class ChildProcess {
 public:
  /// `arguments[0]` is searched in $PATH. `environment` holds additional NAME=VALUE entries.
  explicit ChildProcess(const std::vector<std::string>& arguments,
                        const std::vector<std::string>& environment = {});
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  /// Does nothing after the process has exited.
  void send_signal(int signal_number);
  /// Sends SIGSTOP and waits until the process has stopped.
  void pause();
  void resume();
  [[nodiscard]] bool is_running();
  /// Returns the exit code, or 128 + the signal number. Throws after `timeout`.
  int wait_for_exit(Duration timeout = kTestTimeout);
  [[nodiscard]] std::string get_output() const;

 private:
  std::string program_;
  UniqueFd output_;
  pid_t pid_ = -1;
  std::optional<int> exit_code_;
  /// PR_SET_PDEATHSIG fires when the forking thread exits, so that thread waits for `lifetime_`.
  std::jthread parent_thread_;
  std::promise<void> lifetime_;
};

struct CommandResult {
  int exit_code = 0;
  std::string output;  ///< Standard output and error.
};

CommandResult run_command(const std::vector<std::string>& arguments,
                          Duration timeout = kTestTimeout);

/// The path of a program in the build directory.
std::string get_program_path(const std::string& name = "rangefs");

}  // namespace rangefs

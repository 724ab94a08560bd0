#include "support/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "support/files.h"

namespace rangefs {
namespace {

std::vector<char*> get_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size());
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  return pointers;
}

pid_t spawn_process(char* const* arguments, char* const* environment, int output) {
  const pid_t pid = fork();
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(output, STDOUT_FILENO);
  dup2(output, STDERR_FILENO);
  execvpe(arguments[0], arguments, environment);
  _exit(127);
}

}  // namespace

ChildProcess::ChildProcess(const std::vector<std::string>& arguments,
                           const std::vector<std::string>& environment)
    : program_(arguments.at(0)), output_(memfd_create("output", MFD_CLOEXEC)) {
  fcntl(output_.get(), F_SETFL, O_APPEND);
  std::vector<char*> argument_pointers = get_pointers(arguments);
  argument_pointers.push_back(nullptr);
  std::vector<char*> environment_pointers = get_pointers(environment);
  for (char** entry = environ; *entry != nullptr; ++entry) environment_pointers.push_back(*entry);
  environment_pointers.push_back(nullptr);

  std::promise<pid_t> spawned;
  std::future<pid_t> pid = spawned.get_future();
  parent_thread_ =
      std::jthread([&, spawned = std::move(spawned), destroyed = lifetime_.get_future()]() mutable {
        spawned.set_value(
            spawn_process(argument_pointers.data(), environment_pointers.data(), output_.get()));
        destroyed.wait();
      });
  pid_ = pid.get();
  if (pid_ < 0) throw std::runtime_error("cannot fork " + program_);
}

ChildProcess::~ChildProcess() {
  if (exit_code_) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_code_) kill(pid_, signal_number);
}

void ChildProcess::pause() {
  send_signal(SIGSTOP);
  siginfo_t information{};
  waitid(P_PID, pid_, &information, WSTOPPED | WEXITED | WNOWAIT);
}

void ChildProcess::resume() { send_signal(SIGCONT); }

bool ChildProcess::is_running() {
  if (int status = 0; !exit_code_ && waitpid(pid_, &status, WNOHANG) == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return !exit_code_;
}

int ChildProcess::wait_for_exit(Duration timeout) {
  if (!wait_until([this] { return !is_running(); }, timeout)) {
    throw std::runtime_error(fmt::format("{} did not exit; output:\n{}", program_, get_output()));
  }
  return *exit_code_;
}

std::string ChildProcess::get_output() const {
  return read_text_file(fmt::format("/proc/self/fd/{}", output_.get()));
}

CommandResult run_command(const std::vector<std::string>& arguments, Duration timeout) {
  ChildProcess process(arguments);
  const int exit_code = process.wait_for_exit(timeout);
  return {exit_code, process.get_output()};
}

std::string get_program_path(const std::string& name) {
  return RANGEFS_BINARY_DIRECTORY "/" + name;
}

}  // namespace rangefs

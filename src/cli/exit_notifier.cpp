#include "cli/exit_notifier.h"

#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/spawn_process.h"

namespace rangefs {
namespace {

constexpr const char* kCommandName = "exit-notifier";
/// These cause a core dump, during which the threads neither run nor exit.
constexpr std::array kCrashSignals = {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV};

std::atomic<ExitWatch*> crash_watch = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_crash_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  if (ExitWatch* watch = crash_watch) watch->report_crash();
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A fault repeats after the return, with its address.
  if (information->si_code <= 0 || signal_number == SIGQUIT) raise(signal_number);
}

}  // namespace

ExitNotifier::ExitNotifier(ExitWatch& watch) {
  const auto pid = spawn_process("/proc/self/exe", {"rangefs", kCommandName}, "/dev/null",
                                 watch.get_descriptor());
  if (!pid) {
    spdlog::warn("{}; if this process dies, the failover waits for its lease", pid.error().message);
    return;
  }
  pid_ = *pid;
  crash_watch = &watch;
  struct sigaction action {};
  action.sa_sigaction = handle_crash_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : kCrashSignals) {
    sigaction(signal_number, nullptr, &previous_actions[signal_number]);
    // The process would survive an ignored signal, and stay fenced.
    if (previous_actions[signal_number].sa_handler != SIG_IGN) {
      sigaction(signal_number, &action, nullptr);
    }
  }
}

ExitNotifier::~ExitNotifier() {
  if (pid_ < 0) return;
  crash_watch = nullptr;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

void add_exit_notifier_command(CLI::App& app) {
  app.add_subcommand(kCommandName)->group("")->callback([] {
    // A service manager signals all processes of the service once the server has died.
    std::signal(SIGTERM, SIG_IGN);
    if (const auto result = ExitWatch::run_notifier(kInheritedDescriptor); !result) {
      fmt::print(stderr, "rangefs {}: {}; only `rangefs serve` runs this command\n", kCommandName,
                 result.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace rangefs

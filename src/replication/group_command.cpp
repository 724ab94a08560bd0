#include "replication/group_command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "admin/admin_command.h"
#include "replication/local_group.h"

namespace rangefs {
namespace {

void run_local_group(const LocalGroupOptions& options) {
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &stop_signals, nullptr);
  const auto wait_for_stop_signal = [&] {
    const timespec poll_interval{.tv_nsec = 50'000'000};
    return sigtimedwait(&stop_signals, nullptr, &poll_interval) > 0;
  };

  LocalLauncher launcher(std::filesystem::read_symlink("/proc/self/exe"), options.directory);
  const LocalGroup group = launcher.start_group(options);
  for (const LocalMember& member : group.members) {
    fmt::print("member {0}: data {1}, log {1}.log, monitor http://{2}/\n", member.name,
               member.data_directory.string(), member.monitor_address);
  }
  std::fflush(stdout);
  while (!group.is_ready()) {
    launcher.check_processes();
    if (wait_for_stop_signal()) return;
  }
  fmt::print("listening on {}\n", group.get_nfs_addresses());
  std::fflush(stdout);
  while (!wait_for_stop_signal()) launcher.restart_exited_processes();
}

}  // namespace

void add_group_command(CLI::App& app) {
  const auto options = std::make_shared<LocalGroupOptions>();
  CLI::App* command =
      app.add_subcommand("local-group", "Run a replica group and its etcd on this machine");
  command->add_option("--dir", options->directory, "Holds all data directories and logs")
      ->required();
  command->add_option("--members", options->member_count, "Number of members")
      ->check(CLI::Range(2, 7))
      ->capture_default_str();
  command->add_option("--port", options->first_nfs_port, "First NFS port; 0 selects free ports")
      ->check(CLI::Range(0, 65528))
      ->default_val(2049);
  command->add_option("serve-options", options->serve_arguments, "After --: options for each serve");
  command->callback([options] { run_local_group(*options); });

  add_admin_subcommand(app, "group", "Show the replica group: primary, in-sync set and catch-up");
  const auto successor = std::make_shared<std::string>();
  add_admin_subcommand(app, "switchover", "Make this primary hand over to a standby", [successor] {
    return AdminJson{{"to", *successor}};
  })->add_option("--to", *successor, "The standby; by default, any that is in sync");
}

}  // namespace rangefs

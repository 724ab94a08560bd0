#include "cli/group_command.h"

#include <CLI/CLI.hpp>

#include "admin/admin_command.h"
#include "cli/decimal_option.h"

namespace rangefs {

void add_local_group_options(CLI::App& command, LocalGroupOptions& options) {
  command.add_option("--dir", options.directory, "Holds all data directories and logs")->required();
  command.add_option("--members", options.member_count, "Number of members")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(2, 7))
      ->capture_default_str();
  command.add_option("--port", options.first_nfs_port, "First NFS port; 0 selects free ports")
      ->transform(strip_leading_zeros)
      ->check(CLI::Range(0, 65000))
      ->default_val(2049);
  command.add_option("serve-options", options.serve_arguments, "After --: options for each serve");
}

void add_group_command(CLI::App& app) {
  const auto options = std::make_shared<LocalGroupOptions>();
  CLI::App* command =
      app.add_subcommand("local-group", "Run a replica group and its etcd on this machine");
  add_local_group_options(*command, *options);
  command->callback([options] { run_local_groups(options->directory, {*options}); });

  add_admin_subcommand(app, "group", "Show the replica group: primary, in-sync set and catch-up");
  const auto successor = std::make_shared<std::string>();
  add_admin_subcommand(app, "switchover", "Make this primary hand over to a standby", [successor] {
    return AdminJson{{"to", *successor}};
  })->add_option("--to", *successor, "The standby; by default, any that is in sync");
}

}  // namespace rangefs

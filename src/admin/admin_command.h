#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/admin_client.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace rangefs {

/// Adds `rangefs admin` with the built-in subcommands. A failed command prints its error and
/// throws CLI::RuntimeError.
void add_admin_command(CLI::App& app);

/// Adds `rangefs admin NAME`, which sends the command NAME (see AdminService::add_command) to each
/// selected server and prints the results as tables or JSON. `app` is the top-level application,
/// on which `add_admin_command` was called. The caller adds options to the returned subcommand;
/// `build_arguments` runs after they are parsed.
CLI::App* add_admin_subcommand(CLI::App& app, const std::string& name,
                               const std::string& description,
                               std::function<AdminJson()> build_arguments = {});

/// Servers, each with the name that labels its result.
using NamedTargets = std::vector<std::pair<std::string, AdminTarget>>;

/// Adds a repeatable option to `rangefs admin` that selects servers. `resolve` runs for each value,
/// and may throw std::runtime_error.
CLI::Option* add_admin_target_option(CLI::App& app, const std::string& name,
                                     const std::string& description,
                                     std::function<NamedTargets(const std::string& value)> resolve);

}  // namespace rangefs

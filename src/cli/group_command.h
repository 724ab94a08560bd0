#pragma once

#include "cli/group/local_group.h"

namespace CLI {
class App;
}

namespace rangefs {

/// Adds --dir, --members, --port and the options after "--". `options` must outlive `command`.
void add_local_group_options(CLI::App& command, LocalGroupOptions& options);

/// Adds `rangefs local-group`, `rangefs admin group` and `rangefs admin switchover`. Call it after
/// `add_admin_command`.
void add_group_command(CLI::App& app);

}  // namespace rangefs

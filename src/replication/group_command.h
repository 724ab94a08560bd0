#pragma once

namespace CLI {
class App;
}

namespace rangefs {

/// Adds `rangefs local-group`, `rangefs admin group` and `rangefs admin switchover`. Call it after
/// `add_admin_command`.
void add_group_command(CLI::App& app);

}  // namespace rangefs

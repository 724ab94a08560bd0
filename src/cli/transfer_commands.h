#pragma once

namespace CLI {
class App;
}

namespace rangefs {

/// Adds `rangefs import`, `export`, `backup`, `restore` and `check`. A failed command prints its
/// error and throws CLI::RuntimeError.
/// Also adds the snapshot commands of `rangefs admin`, so call it after `add_admin_command`.
void add_transfer_commands(CLI::App& app);

}  // namespace rangefs

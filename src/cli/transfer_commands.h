#pragma once

namespace CLI {
class App;
}

namespace rangefs {

/// Adds `rangefs import`, `export`, `backup`, `restore` and `check`. A failed command prints its
/// error and throws CLI::RuntimeError.
void add_transfer_commands(CLI::App& app);

}  // namespace rangefs

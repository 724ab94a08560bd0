#pragma once

namespace CLI {
class App;
}

namespace rangefs {

/// Adds `rangefs serve`, which runs until SIGTERM or SIGINT.
void add_serve_command(CLI::App& app);

}  // namespace rangefs
